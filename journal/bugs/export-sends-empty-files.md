# braid export sent an empty key or node file over the machine's good one

- **Found by:** an independent check of the operator's tools.
- **How it showed:** The file was empty in the authority's directory. Once the export was unpacked, the only good copy was gone, and the relay could not start.
- **Cause:** Export parsed neither file.
- **Fix:** It checks that the node file is valid and names the node, that the authority issued the certificate to that node, and that the key is the certificate's. Each error names the file and a way out.
- **Cost:** One such file stops the export of its site and role.
- **Left:** A node file that is cut between two settings is valid, and is sent.
- **Test:** `TestExportSendsNoFileThatItsNodeCouldNotStartFrom` and `TestWhatTheFirstReleaseWroteIsExported` in `internal/sys/config`.
