# No peer connection over long round trips

Found by a model that tested real processes behind a delaying proxy.

## Symptom

At a one-way delay of 1.8 s, restarted operators never connected, so no increased leader timeout could help.

## Cause

A TCP connection had 1.5 s, and the two round trips of the handshake had 5 s.

## Fix

The handshake has 10 s. One TCP attempt stays open for 4.5 s, beside a new one every 1.5 s, so a healed
partition is still noticed soon.

## Test

`finish_handshake_with_one_way_delay_of_1300_ms` and `connect_over_round_trip_that_outlasts_connect_timeout`.
The run with real processes was not repeated.

## Cost

A dial to a silent address uses two sockets, and one to a frozen process lasts 10 s.

## Not fixed

Without a proxy that acknowledges packets, a round trip of 3 s or more exceeds `TCP_USER_TIMEOUT`.
