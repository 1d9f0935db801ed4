# A folder that was moved behind a link lost its order

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** After `mv run7 run7-final; ln -s run7-final run7`, an earlier copy to `run7/best.pt` replaced a later one.
- **Cause:** Histories knew only the path with its links followed.
- **Fix:** The path that the copy gave is recorded and checked too. Two copies that share neither path are still not rivals.
- **Cost:** A second history for a copy through a link.
- **Tests:** `TestTheOrderOutlastsChangesAtTheReceiver`.
