# Lookups of old acknowledgments delay current ones

A model that read the signer noticed that both share one request for heights every 300 ms.

They cannot starve a current block: each request takes the newest 24 heights, and shares go to the combiner without any
request. If the combiner gets no shares, the block waits for the next request. Four signers in virtual time, with round trips of
40 ms, 20 blocks in a row and lookups that no peer can answer:

| Pending lookups | First block | Later blocks |
|---|---|---|
| 0 | 60 ms | 280 ms twice, then 40 ms |
| 1 | 340 ms | 280 ms once, then 40 ms |
| 9 | 360 ms | 280 ms once, then 40 to 100 ms |
| 199 | 440 ms | 280 ms |

A first guess of at most 300 ms more was wrong. No fix was tried: a second timer would double the requests, to 187 units a second,
and peers answer 160. `sign_current_block_without_delay_during_lookups_of_old_blocks` is expected to fail, and also bounds the delay.
