# Export sent a node file that its node could not start from

- **Found by:** an independent check of the operator's tools.
- **How it showed:** The file was cut inside an `offer`, named an unknown site in `from`, or was in UTF-16.
- **Cause:** Export left out the checks of a host's settings, and parsed the file only without its seal.
- **Fix:** It makes those checks, and parses the sealed text too.
- **Cost:** One such file stops the export of its site and role.
- **Test:** `TestExportReadsANodeFileAsItsNodeWill` in `internal/sys/config`.
