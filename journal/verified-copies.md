# Copies trust neither names, times nor the cache

`braid cp` could succeed with files that were empty, zeroed, torn, merged or another file altogether. Each case has its file in [bugs](bugs). These rules replace the separate guesses.

| Rule | Where |
| --- | --- |
| The origin gives its digest only after a second reading and listing agree with the first | `parcel/source.go` |
| The agent follows no link out of the folder that it is given | `agent/opener.go` |
| A receiver makes each file once, and renames only what it has synced and read back with that digest | `parcel/verify.go` |
| Each claim works in folders of its own, so no result depends on a lock | `parcel/claim.go` |
| A merge touches only the copy's names, and [turns them all at once](merging-through-links.md) | `parcel/merge.go` |
| A merge resolves each folder once, and deletes nothing old until the sender's names are seen to lead to those folders | `parcel/folders.go` |
| A copy replaces only files of copies that are known to have been started before it | `parcel/order.go`, `onset` |
| An undo removes only what is still the copy's own, and replaces nothing | `parcel/settle.go` |

## Cost

Seconds, on three cores of a machine whose other cores and disk were busy. So they are rough. The third row was measured with the design that failed, below.

| | ba4460d8 | With these rules |
| --- | --- | --- |
| 600 MB, to one host on loopback, median of five | 1.52 | 1.79 |
| 10,000 files of 15 kB, likewise, in two series | 1.52, 1.64 | 2.64, 4.72 |
| the same onto the folder that holds their last copy | 16.1, 17.1 | 18.0, 22.1 |
| `e2e/sending/sending.py cp:600`, six sites on those cores and one disk, once | 28.5 | 32.9 |
| `e2e/sending/sending.py files:10000`, likewise | 17.1 | 30.1 |

The source is read twice, and the copy once more. A commit takes one more round trip. What each of those costs by itself was not measured.

## A design that failed: moving the folder aside

At first a folder that existed was moved aside, filled and put back. A stand-in, made of hard links to all its files, was swapped in meanwhile, and what others wrote there was moved back afterwards.
So a reader saw all the old files or all the new, even after a kill. But it touched every name in the folder, and what others did in two trees cannot be put together afterwards.
It [split their checkpoints](bugs/merge-splits-a-checkpoint.md), [deleted their working folder](bugs/recovery-deletes-a-working-folder.md) and [took back later files](bugs/recovery-takes-back-later-files.md).
Two tiny files took 33 to 47 s to enter a folder with 10,000 subfolders, and a folder of an overlay's lower layer was refused. Its drawn tests had no second writer.

The next design moved the old files out and then the new ones in, so the folder [lacked files](bugs/folder-lacks-files-until-recovery.md) meanwhile. A merge now [goes through links](merging-through-links.md).

## Folders that move

Three checks in a row found a path that came to mean something else between two uses. Each fix had added one more comparison. Now nothing in the destination is reached by a path.

- A merge opens each folder once, and renames through that. It keeps at most a sixteenth of the process's descriptors. Further folders are opened for each use, and must have their recorded identity.
  If one of those is moved out of reach, or is in an overlay's lower layer, the copy fails and its old files are kept apart.
- After the syncs, one check goes from the offered path down to every folder. A move that comes later is a move of a finished copy.
- A lone file keeps the old one by a hard link, or else by `RENAME_EXCHANGE`. With neither it makes a copy of it.
- At first only some errors counted as a refusal to link. That failed every merge on an rclone mount, which answers `EIO`.
- Sending every copy through a merge would be one rule fewer. But a restart would then take apart a new folder that had appeared whole.
- Recovery has no descriptors, so it searches for a moved folder by its inode number and birth time. With no birth time it does not, since a deleted folder's number is soon used again.

## Drawn tests

```sh
go test . -run DrawnCopies -copy-seeds 2000 -copy-first 20000 -timeout 0
go test ./internal/host/parcel -run Drawn -seeds 2000 -first 20000 -timeout 0
```

The first draws whole copies, with changes at either end, outages and kills. The second fails, starves or kills a receiver at any operation on its disk,
and has another program write in the folder during merges and recoveries, and between them.
Both also move folders and repoint links at every level, before any operation (`filetree.Mover`).
A failure leaves the old tree. Only a kill after the last rename may leave the whole new one.

## Leads that could have lost data

| Lead | Outcome |
| --- | --- |
| A failed write-back is forgotten, at once or after a resumption | Both did: [one](bugs/copy-forgets-a-write-error.md), [the other](bugs/resumed-copy-forgets-a-failed-sync.md) |
| A commit goes on after its sender has given up | [Fixed](bugs/abandoned-copy-commits-late.md) |
| The destination is a mount point | [Refused at once](bugs/copy-onto-a-mount-point.md) |
| A hung disk outlasts the patience | [Fixed](bugs/hung-target-is-never-given-up.md) |
| An absolute link names the agent's key | [Fixed](bugs/copy-reads-the-agents-files.md) |
| A file over 4 GiB | One of 4.6 GB, with data across 2 GiB and 4 GiB, arrived exact on real processes. Its receiver was killed and restarted past 4 GiB |
| Real NFS, Lustre, SMB, casefold, a memory limit | Not tried |

## Smaller things

- A folder's mode is now in the stamp, so a resumed copy does not keep the old one. A folder's `fsync` that gives `EINVAL` is excused. Neither has a test.
- The lock is closed before its folder is removed. Copies to exFAT on FUSE then left no partial folder.
- NFS and FUSE keep a deleted file in its folder while it is open. Replaced files that are held so go to the partial folder, for a later copy to remove. The test only imitates that.
- The manual called every link to a folder an error, though one that is named as the source has always been copied. The manual was corrected.
- A destination on `rclone mount` [is refused](bugs/copy-onto-rclone-is-lost.md).
- Real NFS, Lustre and SMB, ext4's casefold, and a real memory limit were not tried. Tests refuse the flags of `renameat2`, as NFS does.
