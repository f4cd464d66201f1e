//! nginx with `deploy/nginx.conf`, in which only paths, ports and the worker count are replaced.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::programs::{run_program, wait_until};

const CONFIGURATION: &str = include_str!("../../../../deploy/nginx.conf");
/// The cores of a reference machine.
const WORKER_COUNT: usize = 2;

/// Writes a P-256 key and a certificate for 127.0.0.1 to `directory`. Returns the file of its issuer.
pub fn create_certificate(directory: &Path) -> Result<PathBuf> {
    for options in [
        "-subj /CN=testbed -keyout issuer-key.pem -out issuer.pem -addext keyUsage=keyCertSign",
        "-subj /CN=operator -keyout key.pem -out fullchain.pem -CA issuer.pem -CAkey issuer-key.pem \
         -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1",
    ] {
        let arguments = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 {options}"
        );
        run_program(
            Command::new("openssl")
                .current_dir(directory)
                .args(arguments.split_whitespace()),
        )?;
    }
    Ok(directory.join("issuer.pem"))
}

/// Dropping it stops the processes.
pub struct Nginx {
    master: Child,
    pub address: SocketAddr,
}

impl Nginx {
    /// Starts a proxy for `upstream`, with its files in `directory`.
    pub async fn start(
        directory: &Path,
        certificate_directory: &Path,
        upstream: SocketAddr,
    ) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!(" {name}_temp_path {name};"));
        let user = if rustix::process::geteuid().is_root() {
            "user root;"
        } else {
            ""
        };
        let mut text = CONFIGURATION.to_owned();
        for (original, replacement) in [
            ("user www-data;", user),
            ("/run/", ""),
            ("/var/log/nginx/", ""),
            ("/var/lib/nginx/", ""),
            ("/etc/ssl/vidalia", &certificate_directory.to_string_lossy()),
            (
                "worker_processes auto",
                &format!("daemon off; worker_processes {WORKER_COUNT}"),
            ),
            ("127.0.0.1:7000", &upstream.to_string()),
            ("listen 443", &format!("listen {address}")),
            ("http {", &format!("http {{{}", temporary_paths.concat())),
        ] {
            ensure!(
                text.contains(original),
                "deploy/nginx.conf lacks {original:?}"
            );
            text = text.replace(original, replacement);
        }
        fs::write(directory.join("nginx.conf"), text)?;
        let master = Command::new("nginx")
            .args(["-e", "error.log", "-c", "nginx.conf", "-p"])
            .arg(directory)
            .spawn();
        let mut nginx = Self {
            master: master.context("cannot start nginx")?,
            address,
        };
        wait_until("nginx listens", async || {
            let status = nginx.master.try_wait()?;
            ensure!(
                status.is_none(),
                "nginx ended; see error.log in {}",
                directory.display()
            );
            Ok(tokio::net::TcpStream::connect(address).await.is_ok())
        })
        .await?;
        Ok(nginx)
    }

    /// Returns the ids of the workers and of the cache manager.
    pub fn list_pids(&self) -> Vec<u32> {
        crate::usage::list_children(self.master.id())
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        if matches!(self.master.try_wait(), Ok(None)) {
            kill_process(Pid::from_child(&self.master), Signal::TERM).ok();
            self.master.wait().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, time::Duration};

    use super::*;

    /// Exceeds the socket buffers between the operator and the client.
    const RESPONSE_BYTES: usize = 128 << 20;

    #[tokio::test]
    async fn leave_unread_responses_at_the_operator_and_answer_errors_as_json() {
        if Command::new("nginx").arg("-v").output().is_err() {
            return eprintln!("skipped: nginx is not installed");
        }
        let directory = tempfile::tempdir().unwrap();
        let issuer = fs::read(create_certificate(directory.path()).unwrap()).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let upstream = listener.local_addr().unwrap();
        let nginx = Nginx::start(directory.path(), directory.path(), upstream).await;
        let nginx = nginx.unwrap();
        let operator = std::thread::spawn(move || {
            let (mut socket, _) = listener.accept().unwrap();
            socket.set_write_timeout(Some(Duration::from_secs(1)))?;
            write!(socket, "HTTP/1.1 200 OK\r\ncache-control: no-store\r\n\r\n")?;
            let result = socket.write_all(&vec![0; RESPONSE_BYTES]);
            result.map(|()| socket)
        });
        let issuer = reqwest::Certificate::from_pem(&issuer).unwrap();
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([issuer]);
        let (http, url) = (http.build().unwrap(), format!("https://{}/", nginx.address));
        let _unread = http.get(&url).send().await.unwrap();
        let error = operator
            .join()
            .unwrap()
            .expect_err("nginx has stored the response");
        assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);

        let request = http.post(&url).body(vec![0; (1 << 20) + 1]);
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        let error: serde_json::Value =
            serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
        assert_eq!(error["code"], "too_large");
    }
}
