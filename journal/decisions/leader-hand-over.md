# Handing the lead to a faulty operator

## Problem

A leader fault needs a faulty leader. Honest wrappers reported that they did not vote, so the protocol
skipped them one view at a time. On 100 machines, a row of such view changes stopped commits for 1.2 s
inside the measured load, after the fault's start if it directly followed another leader fault.

## Options

| Option | Result |
|---|---|
| A switch in the product that sets the view | Rejected: test support in the product. |
| Give the replica complaints about a later view | Rejected by reading: the pacemaker certifies only its current view. |
| Wrappers aggregate these complaints and pass the certificate | Chosen. A replica accepts a valid certificate for any later view. |

Wrappers exchange the complaints under the inverted epoch number, so that they are distinct from the
protocol's, which some faults forge. Between adjacent faults, each holds its certificate until the first ends.

## Results

In the simulator (16 operators, 8 seeds), the faulty leader opens its view within 150 ms in both cases.
The old mechanism failed both tests on the first seed; it needed 265 ms for two views. The governance
state still records the skipped leaders as failed, which affects the order after the next reseed.
