# A smaller committee needs an honest sender

## Problem

Clients count signatures of the members in the first committee proof that is fresh by the device's clock.
A test grew a registry from 4 to 7 operator processes, and let two founders lie, which 7 members tolerate.
The registry file was true, and the device's clock was from before the growth. The liars sent the founders'
proof, under which their two signatures confirmed the old time, and then an old receipt proof.

Of 30 live reads, Python returned the former holder 3 times and JavaScript once. Release 0.2.0, which
counts URLs, returned the current holder every time. With a correct clock, 3 founders among 10 members
could likewise sign their old committee as a quorum in a halt.

## Options

| Option | Result |
|---|---|
| Date the proof by the unsigned clock offset | Adds calls to each read of the committee, fails open when they are delayed, and leaves the case of the halt. |
| Always take the newest of `f + 1` proofs | 34 downloads of about 40 KB a minute at 100 members, by calculation. |
| Require `f + 1` listed senders only if the proved `f` is smaller than the listed one | Chosen. It costs nothing while the file and the committee have the same size. |

If the proved `f` is at least the listed one, the faulty URLs of a true list are too few to give `f + 1` answers.

## Cost

A client whose file lists more operators than there are members downloads the proof `f + 1` times, and
needs that many of its URLs to answer.
