# Reading settings as they were meant

**Decision.** Every value is held to its field's type before the YAML library decodes it. Leading zeros only pad a number. A field that is written
but empty means none, or is an error where none is impossible. It never means the default. Every error names its line.

## The problem

An independent check recreated public reports about other systems' settings. `from: []` in a forward rule admitted every site. `braid init` took eight
of eight bad files without a word: `id: 010` was 8 while `009` was 9, `hosts: 2.5` was 2, `mbps: 0` beside a share was no cap, and `$EAST:7400` was an address.

The first three have one cause. Files were decoded straight into structs, and checked afterwards, when a zero or an empty list no longer showed whether it had been written.

## Options

Only the last was built.

| Option | Why not, or what it costs |
| --- | --- |
| A pointer for each such field | Null gives a nil pointer too, so `from:` with only a comment would still admit all. Numbers stay misread. |
| Types of our own with `UnmarshalYAML` | The library does not call that for null. Each new field would have to remember to use them. |
| Refuse every padded number and every empty field | Safe, but `caps:` with its last entry commented out is plain, and so are ids from `seq -w`. A host whose `from` is empty would not start after an upgrade. |
| Walk the parsed tree beside the type | About 150 lines more. New fields are strict with no further code. It also replaced two regular expressions over the library's messages, and a second decoding for relays' default ids. |

## The same mistake elsewhere

| Where | Was | Is |
| --- | --- | --- |
| `paths:`, `lanes:`, `listen:`, `share:`, `hosts:` or `id:` left empty; `lane_mbps: 0` | the default: for `paths`, data through third sites; for `listen`, every interface | an error |
| `admin:` left empty in a node file | the cluster file's server | none |
| a relay's `listen: ":0"`, a tunnel's `listen: "127.0.0.1:"` | any port | an error |
| `--first-host 010`, `--days 030` | 8 and 24 | 10 and 30 |
| `bench --sites ""` or `--hosts 0`, `page --listen ""`, the lab's `--udp-mbps 0` or `--for 0` | all, every interface, no limit, for ever | an error |
| a scenario's `"for_s": 0`, `"wan_mbps": 0`, null for a required number, a repeated key | never undone, no cap, 0, the last | an error |
| a new `revoked.pem` appended to the old | only the first list counted, so a revoked node was let in | all count |

`agent --admin ""` and `--socket ""` still mean the node file's, which is what a unit with an unset variable wants, and opens nothing that the file does not.
An empty `BRAID_SITES` still means all: the chart documents and sets that.

## What has been stored

The copies that `braid init` publishes hold plain numbers, so they read as before. They are not held to the new checks of addresses, or one relay's
mistyped address would stop every node at its upgrade, and `braid init` from opening the directory to correct it.

The user's own file is harder. Its `010` was given keys as relay 8. Reading 10 at the next `braid init` would drop a running relay from the cluster, and reading 8 for ever
would make one text mean two things. So `braid init` stops, changes nothing, and asks for `8` or `10`. It does so only if the octal reading is what it last published.
In a node file the certificate decides. `internal/sys/config/testdata/version-1` is a directory that the first release wrote, with these mistakes in it.

## Files as people type them

Variants of the example files (other encodings and line ends, pasted text, other spellings): 31 of the cluster file, 30 of a node file, 11 each of the revocations,
a certificate and a key, and 48 of a scenario. None was misread. Three kinds were refused with no word of the cause: a tab, a non-breaking space and a code fence. They are now named.
Scenarios are JSON, and still refuse `4.0` and `"4"` for a whole number, with the line.
