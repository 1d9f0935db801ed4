# The documented restore undid a renewal

- **Found by:** an independent check of the operator's tools.
- **How it showed:** `braid export` sent a backup's expired certificate over a good one, and that node could not start again.
- **Cause:** The steps left out `cert.pem`, and `export` did not look at expiry.
- **Fix:** The steps end with a renewal. `export` refuses an expired certificate. It only warns of one that is due, which it cannot tell from one that was meant to be short.
- **Test:** `TestARestoredDirectoryExportsNoExpiredCertificate` and `TestABackupARestoreRevocationsAndAnUpgradeLoseNothingUnderLoad`.
