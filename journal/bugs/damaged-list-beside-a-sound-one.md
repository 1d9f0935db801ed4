# A damaged list of revocations passed beside a sound one, or hid it

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A `revoked.pem` passed if its second list was zeroed, or cut in its first line. In a relay's state, a damaged first list hid a sound second.
- **Cause:** Any text outside a list counted as a note, and reading stopped at the first bad list.
- **Fix:** Zeros, a list's last line and the start of its first are damage. Every sound list counts at a node, whatever is beside it.
- **Cost:** A node does not start from such a `revoked.pem`, as it already did not from one that was cut further on.
- **Test:** `TestWhatIsLeftOfASecondListIsNoNote` and `TestADamagedListHidesNoOther` in `internal/sys/config`.
