# A link that collapses behind a very deep buffer takes minutes to settle

**Showed.** An independent check of [the fix for such links](slow-link-with-a-very-deep-buffer.md). At 10 kB/s, with a buffer of 30 s and several relays, a stream can get nothing for a minute or two, and then gets most of the link.

**Cause.** The buffer must drain before any lane is answered, which takes most of a minute. Lanes then come up one by one, each takes a chunk, and so each chunk takes several times as long and they arrive out of order.

**Open.** Keeping a host to the trunk's first lane shortened that, and did not end it.

**Test.** `TestACollapsedLinkCarriesSomethingEveryMinute`, which is expected to fail.
