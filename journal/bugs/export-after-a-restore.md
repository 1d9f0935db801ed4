# After a restore, an export handed out old revocations

**Showed.** The newest `revoked.pem` was copied into one folder, as the manual said. Every other machine was sent the old list, and once all had restarted, a revoked host committed steps.

**Found by** an independent check of the operator's tools.

**Cause.** `export` read the shared files from each folder, and not from what the directory as a whole knows. In the same way, a folder from before its key was replaced passed for valid, and a list that was copied in cut short was passed over.

**Fix.** Every export holds the merged list and the newest cluster file, and `renew` and `issue` write those to every folder. A node counts as revoked if the certificate in its folder is. A damaged list in a folder is an error.

**Cost.** None.

**Test.** `TestEveryExportHoldsWhatAnyFolderKnows`, `TestAFolderFromBeforeItsKeyWasReplacedIsNotHandedOut` and `TestAListThatWasCopiedInCutShortIsNotPassedOver`.
