# A `recv` took the message of its sender's next try

**Showed.** A rank began again after a forward pass, and came to its `send` at once. The receiver took that in its old try, aborted in `backward()`, and lost the job at its next `recv`.
With two pending `irecv`s it lost the job however slow the sender was.

**Found by** an independent check of the clients.

**Cause.** A receiver asked only every two seconds whether its sender had begun again, and a message did not say. Only the receive that was waited for was withdrawn.
A try's name also counted retries before any call, of which the other ranks never hear.

**Fix.** A message names the tries of its iteration that its sender has given up. A receive of such a try leaves it queued, and raises `AbortedError` if it is waited for there.
A receive that has taken nothing is withdrawn when a later try repeats it. To withdraw them all at the abort would break a script that keeps one for its next try, which still gets the message.

**Cost.** A retry's messages have a short preface, which older clients cannot read. A `recv` from any source, or inside a backward pass or a callback, [still hears of no abort](retries-that-are-refused.md).

**Test.** `test_a_receive_takes_no_message_of_its_senders_next_try` in `python/tests/test_refused_retries.py`.
