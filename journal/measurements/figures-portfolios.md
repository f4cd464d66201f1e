# Portfolio proofs

    scripts/measure-portfolios --binary target/release/vidalia
    scripts/measure-portfolios --binary target/release/vidalia --portfolio-size 100000 --packages

Each run is a new process that fetches and verifies one portfolio of a period whose checkpoints are
already signed. A current portfolio also waits 2.5 to 4.5 s for them.

The registry has 4 operators and 1 million receipts with 470 bytes of terms, and no write load. The
portfolio's ids are evenly spread. A proxy adds 20 ms each way and does not limit bandwidth. Operators,
proxy and client shared 8 cores of an AMD EPYC machine that other jobs also loaded. The figures were recorded
with commit `56503ed`.

| Receipts | Client | Target | Three runs |
|---|---|---|---|
| 5,000 (10.8 MB) | `vidalia holdings --output`, in Rust | 3 s | 0.52, 0.59, 0.63 s |
| | JavaScript, Node.js 20 | 3 s | 1.72, 2.09, 2.42 s |
| | Python | 3 s | 1.29, 1.56, 1.63 s |
| | `vidalia verify`, offline | | 0.23, 0.25, 0.26 s |

Large accounts, without the proxy and at a load average of 45 to 55, in one run each:

| Time, peak memory | 499,000 receipts (639 MB) | 2 million with 64 bytes of terms (677 MB) |
|---|---|---|
| `vidalia holdings --output` | 16 s, 45 MB | 29 s, 51 MB |
| `vidalia verify`, offline | 9 s, 30 MB | 12 s, 30 MB |
| JavaScript, `streamPortfolio` | 53 s, 335 MB | |
| Python, `stream_portfolio` | 59 s, 146 MB | |

A download must end within 64 s, so use the command for an account of over 500,000 receipts.

A larger registry needs more hashes for each receipt. By extrapolation, 5,000 of 80 million receipts
take about 15 MB.
