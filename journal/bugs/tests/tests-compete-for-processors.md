# Tests with wall-clock limits competed for the processors

Found by a model that read the record of failed test runs.

## Symptom

A lag check of real processes once saw 3,318 ms, and two rebuild tests timed out under load. These failures were not reproduced.

## Cause

By reading: one test binary starts a cluster for each core at once. The upgrade tests also waited for their fixed ports
under one timeout, however many were in the queue.

## Fix

The lag check of the activation and the two rebuild tests wait until no other test of their binary has a workspace.
The testbed's runs take turns. The upgrade tests of one process queue before their timeout starts. No limit or workload has changed.

## Cost

The Rust tests take a few minutes longer. Other programs on the machine can still make these tests fail.
