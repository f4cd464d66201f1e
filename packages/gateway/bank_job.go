// A bank's job through `vidalia gateway`: check a receipt, take it in pledge, verify the collateral,
// receive the webhook of the pledge, and release it. The borrower would sign on its own system.
//
// Usage: go run bank_job.go GATEWAY_URL TOKEN_FILE BORROWER_KEY_FILE BANK_KEY_FILE RECEIPT WEBHOOK_PORT
package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

type object = map[string]any

type signer struct {
	account int64
	key     ed25519.PrivateKey
}

type checkResult struct {
	Receipts []struct{ Version, Quantity int64 }
}

type outcome struct {
	RequestID string `json:"request_id"`
	Status    string
}

type change struct {
	RequestID       string `json:"request_id"`
	Kind, Reference string
}

type gateway struct{ url, token string }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// callRoute decodes the answer into result, if its status is 200. Every call is safe to repeat.
func (g gateway) callRoute(method, path string, body, result any) {
	client, payload := http.Client{Timeout: 2 * time.Minute}, must(json.Marshal(body))
	for attempt := 0; attempt < 120; attempt++ {
		request := must(http.NewRequest(method, g.url+path, bytes.NewReader(payload)))
		request.Header.Set("Authorization", "Bearer "+g.token)
		response, err := client.Do(request)
		var text []byte
		if err == nil {
			text, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		switch {
		case err != nil || response.StatusCode == 429 || response.StatusCode == 503:
			time.Sleep(time.Second)
		case response.StatusCode == 200:
			must(0, json.Unmarshal(text, result))
			return
		default:
			log.Fatalf("%s: %s: %.500s", path, response.Status, text)
		}
	}
	log.Fatalf("%s: no answer; a submitted request may have applied", path)
}

func (g gateway) commitOperation(s signer, operation object, reference any) (result outcome) {
	var prepared struct{ Request, Message string }
	publicKey := hex.EncodeToString(s.key.Public().(ed25519.PublicKey))
	g.callRoute("POST", "/v1/requests/prepare", object{"account": s.account, "public_key": publicKey,
		"operations": []object{operation}, "reference": reference}, &prepared)
	signature := ed25519.Sign(s.key, must(hex.DecodeString(prepared.Message)))
	// Store this body before you send it. After a crash, send it again instead of preparing another.
	body := object{"request": prepared.Request, "signature": hex.EncodeToString(signature)}
	g.callRoute("POST", "/v1/requests/submit", body, &result)
	return result
}

func loadSigner(path string) signer {
	var file struct {
		Account int64
		Seed    string
	}
	must(0, json.Unmarshal(must(os.ReadFile(path)), &file))
	return signer{file.Account, ed25519.NewKeyFromSeed(must(hex.DecodeString(file.Seed)))}
}

// startReceiver passes on the changes of each authentic event.
func startReceiver(address string, secret []byte) <-chan change {
	changes := make(chan change, 4096)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(io.LimitReader(request.Body, 4<<20))
		timestamp := request.Header.Get("webhook-timestamp")
		mac := hmac.New(sha256.New, secret)
		fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("webhook-id"), timestamp, body)
		expected := "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
		seconds, _ := strconv.ParseInt(timestamp, 10, 64)
		var event struct{ Changes []change }
		if !hmac.Equal([]byte(expected), []byte(request.Header.Get("webhook-signature"))) ||
			time.Since(time.Unix(seconds, 0)).Abs() > 5*time.Minute || json.Unmarshal(body, &event) != nil {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		// Store the event before you answer, and ignore a webhook-id that you have stored.
		for _, item := range event.Changes {
			changes <- item
		}
	}
	go http.Serve(must(net.Listen("tcp", address)), http.HandlerFunc(handler))
	return changes
}

func main() {
	if len(os.Args) != 7 {
		log.Fatal("expected GATEWAY_URL TOKEN_FILE BORROWER_KEY_FILE BANK_KEY_FILE RECEIPT WEBHOOK_PORT")
	}
	g := gateway{os.Args[1], strings.TrimSpace(string(must(os.ReadFile(os.Args[2]))))}
	borrower, bank := loadSigner(os.Args[3]), loadSigner(os.Args[4])
	receipt, address := must(strconv.ParseInt(os.Args[5], 10, 64)), "127.0.0.1:"+os.Args[6]

	secret := make([]byte, 32)
	must(rand.Read(secret))
	changes, webhook := startReceiver(address, secret), fmt.Sprintf("/v1/webhooks/go-%d", bank.account)
	g.callRoute("PUT", webhook, object{"account": bank.account, "url": "http://" + address + "/events",
		"secret": "whsec_" + base64.StdEncoding.EncodeToString(secret)}, &object{})

	var offered, collateral checkResult
	ids := []int64{receipt}
	g.callRoute("POST", "/v1/checks/unencumbered", object{"receipts": ids, "holder": borrower.account}, &offered)
	pledge := g.commitOperation(borrower, object{"kind": "pledge", "receipt": receipt, "to": bank.account,
		"version": offered.Receipts[0].Version}, "LOAN-17")
	g.callRoute("POST", "/v1/checks/collateral", object{"receipts": ids, "pledgee": bank.account}, &collateral)

	var notified change
	for notified.RequestID != pledge.RequestID {
		select {
		case notified = <-changes:
		case <-time.After(2 * time.Minute):
			log.Fatal("no webhook arrived")
		}
	}

	// The version makes the release end this pledge, and no later one.
	release := g.commitOperation(bank, object{"kind": "release", "receipt": receipt,
		"version": collateral.Receipts[0].Version}, nil)
	g.callRoute("DELETE", webhook, nil, &object{})
	fmt.Println("pledge", pledge.Status, "for", collateral.Receipts[0].Quantity)
	fmt.Println("webhook", notified.Kind, notified.Reference)
	fmt.Println("release", release.Status)
}
