# The wallet showed a deal as open that could not commit

Found by a model that fixed the same fault in the command line.

- **Symptom:** A deal was open although another deal had locked its pledge, or a restart had voided it.
- **Cause:** Neither shows in a proof of the receipts or of the deal.
- **Fix:** The review asks the members for both, as the command line does. It also checks the number and size
  of the parts of a split.
- **Test:** "check the locks of other deals and the validity of a deal" in `packages/web/test/live/deals.ts`.
  It shows that the wallet needs the answer on validity, but restarts no registry.
- **Cost:** One or two signed reads for each open deal.
