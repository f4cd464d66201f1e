# Four limits of keys, proposals and archives that stay

| Limit | Why it stays | Remedy considered |
|---|---|---|
| With the defaults of `init`, the escrow is on the operator's machine, so 34 lost machines lose the group key. | It needs more than `f` lost machines within one resharing: up to `f` get new shares by themselves. Storage on another machine is an outside service, which no default can name. | Requiring it breaks `init` without options. Ciphertexts at the peers were [rejected](escrow.md). `doctor` warns. |
| A copied `epoch.secret` also yields the next share if its operator misses the key registration. | The copy is one faulty member, in both epochs; a forged signature needs 67. No operator can tell an absence with a copy from one without. | A resharing at each such return. With 100 members one is absent from most resharings, so they would chain. Each would also raise that member's `recovery_count`, and delay the resharing after a real loss by a factor of four. |
| Faulty members can complete an abandoned proposal that 34 honest ones have approved. | The ledger has the same requests as for a slow approval, and the change is one that 34 honest administrators have signed and not withdrawn. `withdraw` and `--expires-in-hours` end it. | Shorter approvals only move the bound, and a quorum of administrators needs days. |
| A pass over one archived peak day takes five weeks. | A damaged object equals an intact one until it is read, every read verifies it, and a loss needs the same blocks damaged at every holder, which are over `f`. | A store's checksum shows what was uploaded, not what a read returns, and a directory has none. Operators cannot divide the scan, because each has its own objects. |
