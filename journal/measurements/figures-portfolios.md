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

Those runs of the packages used `fetchPortfolio`. The script now streams, and takes `--receipts 1200000 --portfolio-size 600000 --no-proxy` for a large account.
The load average was 65 to 190 for the three runs of 600,000, and 62 to 133 for the one of 1.5 million.

| Time, peak memory | 600,000 receipts (770 MB) | 1.5 million with 64 bytes of terms |
|---|---|---|
| `vidalia holdings --output` | 19, 24, 21 s; 47 to 63 MB | 11 s, 54 MB |
| `vidalia verify`, offline | 10, 10, 10 s; 31 MB | 8 s, 30 MB |
| JavaScript, `streamPortfolio` | 28, 23, 29 s; 259 to 273 MB | 33 s, 220 MB |
| Python, `stream_portfolio` | 51, 43, 44 s; 124 to 126 MB | **failed** after 59 s, 84 MB |

A download must end within 64 s. By extrapolation, that limits an account with 470 bytes of terms to about 1.3 million receipts in JavaScript and 750,000 in Python on this loaded machine.
[The journal](../decisions/active-commands.md#portfolios) has the earlier runs.

A larger registry needs more hashes for each receipt. By extrapolation, 5,000 of 80 million receipts
take about 15 MB.
