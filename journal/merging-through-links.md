# A merge goes through symbolic links

**While a copy changes several names in a folder, each is a link through one shared link, and one rename turns them all.** The code is `merge.go`, `links.go` and `settle.go` in `internal/host/parcel`.

## The problem

Two things must hold at every moment, and after a kill: a name that had a confirmed file has one, and no mixture passes for a checkpoint. Other programs' files must not be lost either. No call renames several files at once.

| | Never lacks | Never mixed | Why it lost |
| --- | --- | --- | --- |
| Rename each file over the old (ba4460d8) | yes | no | [A kill left two checkpoints mixed](bugs/interrupted-copy-mixes-checkpoints.md) |
| All the old out, then all the new in (bfd7c2bb) | no | yes | [A reader found none of 16 shards](bugs/folder-lacks-files-until-recovery.md), with no fault |
| Exchange the folder for a stand-in, and back | by path only | by path only | [It lost other programs' data](verified-copies.md#a-design-that-failed-moving-the-folder-aside) |
| Exchange it for good, if it holds only the copy's names | by path only | by path only | Not built. A container that mounts the folder keeps the emptied one for ever, and NFS has no exchange |
| **Links** | yes | yes | Chosen. It needs symbolic and hard links, and is refused without them |

## What had counted against links

They had been considered, and turned down for three reasons.

| Objection | Answer |
| --- | --- |
| A container, `tar` or a move of the folder gets links that lead nowhere | The links are relative, and lead to a folder *within* the destination. Files there have random names, so no search for shards finds them |
| A link that is moved leads nowhere once the merge has cleared up | Each link has a second hard link. If the count shows a name that the merge does not know, its files stay |
| On NFS each step could replace another program's file | [Still so](bugs/nfs-rename-replaces-a-newcomer.md), for a rename over one of the copy's own names between two calls, in a copy that then fails. The last design had that only where links were refused too |

## Decisions within it

- **A file keeps its name in the hidden folder until 100 ms after it has its own.** A reader may have read the link and have yet to follow it. One that takes longer, as with `realpath` and a late `open`, gets an error, and never a wrong file.
- **New folders are made first, and filled with links.** A link to a folder cannot be replaced by the folder without an exchange. So a new subfolder no longer appears whole if other names change with it: its files all become readable at the turn.
- **Recovery turns back a merge that had not passed its last check,** since its folder may have been moved. If others have written the new files, it leaves those, and keeps the old apart.
  So [a log no longer empties the folder](bugs/log-keeps-old-files-apart.md): a writer is always among the files that it saw.
- **Links are counted past the cache.** On a real FUSE mount (`bindfs`) the count was stale, and a link that had been moved was missed. A file system that never counts them is refused.
- **An old file that cannot be linked** (another user's, under `protected_hardlinks`) is exchanged straight into the hidden folder.
- **A lone file with neither links nor exchange** used to take a whole merge, and so left its name free. Its spare is now a copy.
- The undo of the last design stays, for what an interrupted copy of version 0.2 has left, and for taking back a new folder.

## What was measured

| | bfd7c2bb | With links |
| --- | --- | --- |
| Ten copies of 16 shards, beside a reader who lists the folder | some listings lack files, at worst all | none does |
| 40 such copies, beside a reader who opens every shard in turn | not run | 28,805 readings, with no error and no step back |

A reading that spans the turn has old shards and then new. No design in place can help that, and the manual says so.

Each replaced file costs about four times as many calls, and each merge 100 ms more. Real NFS and Lustre were not tried: tests refuse the flags of `renameat2`, as NFS does. Nor was a loss of power.
