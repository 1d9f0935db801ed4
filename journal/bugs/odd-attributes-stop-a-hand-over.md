# Odd attributes stopped or slowed the hand-over of unsaved buffers

**Found by** an independent check of [the search for keys](cache-is-taken-without-its-key.md).

**Showed.** It raised on `np.ma.masked` and on an integer of over 4,300 digits, and took seconds on a huge string.

**Cause.** The constant's `tobytes()` raises, Python refuses to write such an integer in decimal, and a string was read whole.

**Fix.** An array goes by its plain data, a large integer by its hexadecimal digits, and a text of over 65,536 letters by its length and ends.

**Cost.** A key that changes only in the middle of such a text is missed. One in the buffer's own module is still read whole.

**Test.** `test_what_is_no_key_stops_no_hand_over` and `test_a_long_text_is_not_read_whole`.
