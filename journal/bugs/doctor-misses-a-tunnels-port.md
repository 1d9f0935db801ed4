# `doctor` passed a host whose tunnel's port was taken

- **Found by:** an independent check of the operator's tools.
- **How it showed:** Every check was ok, and the agent could not start.
- **Cause:** It tried only the admin port.
- **Fix:** It binds all of a node's TCP addresses at once, so it also finds two that clash. It warns too of a socket's path that is too long, or that a file has.
- **Test:** `TestDoctorFailsAHostWhoseTunnelsPortIsTaken` and `TestASettingThatKeepsANodeFromStartingIsNamed`.
