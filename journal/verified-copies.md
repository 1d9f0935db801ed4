# Copies trust neither names, times nor the cache

`braid cp` could succeed with files that were empty, zeroed, torn, merged or another file altogether. Each case has its file in [bugs](bugs). These rules replace the separate guesses.

| Rule | Where |
| --- | --- |
| The origin gives its digest only after a second reading and listing agree with the first | `parcel/source.go` |
| The agent follows no link out of the folder that it is given | `agent/opener.go` |
| A receiver makes each file once, and renames only what it has synced and read back with that digest | `parcel/verify.go` |
| Each claim works in folders of its own, so no result depends on a lock | `parcel/claim.go` |
| A folder does not have its name between two of a copy's renames | `parcel/merge.go` |

## Cost

Seconds, on three cores of a machine whose other cores and disk were busy. So they are rough.

| | ba4460d8 | With these rules |
| --- | --- | --- |
| 600 MB, to one host on loopback, median of five | 1.52 | 1.79 |
| 10,000 files of 15 kB, likewise, in two series | 1.52, 1.64 | 2.64, 4.72 |
| the same onto the folder that holds their last copy | 16.1, 17.1 | 18.0, 22.1 |
| `e2e/sending/sending.py cp:600`, six sites on those cores and one disk, once | 28.5 | 32.9 |
| `e2e/sending/sending.py files:10000`, likewise | 17.1 | 30.1 |

The source is read twice, and the copy once more. A commit takes one more round trip. What each of those costs by itself was not measured.

## Drawn tests

```sh
go test . -run DrawnCopies -copy-seeds 2000 -copy-first 20000 -timeout 0
go test ./internal/host/parcel -run Drawn -seeds 2000 -first 20000 -timeout 0
```

The first draws whole copies, with changes at either end, outages and kills. The second fails, starves or kills a receiver at any operation on its disk.
A failure leaves the old tree, or the whole new one if it came after the last rename.

## Smaller things

- A folder's mode is now in the stamp, so a resumed copy does not keep the old one. A folder's `fsync` that gives `EINVAL` is excused. Neither has a test.
- The lock is closed before its folder is removed. Copies to exFAT on FUSE then left no partial folder.
- The manual called every link to a folder an error, though one that is named as the source has always been copied. The manual was corrected.
- Real NFS, Lustre and SMB, ext4's casefold, and a real memory limit were not tried. exFAT on FUSE stood for a file system that cannot swap folders.
