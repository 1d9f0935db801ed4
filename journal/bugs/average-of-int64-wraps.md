# An average of int64s wrapped

**Found by** an independent check of the Python client.

**Showed.** Six equal timestamps in nanoseconds had a negative average.

**Cause.** The sum was made in int64, and then divided.

**Fix.** High and low words are added apart, so the average is exact.

**Cost.** Such an average sends twice the bytes, and aborts between ranks of this version and the last.

**Test.** `test_integer_averages.py`.
