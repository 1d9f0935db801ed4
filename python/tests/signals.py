"""Ways to have a signal's handler raise in the main thread."""

import contextlib
import os
import signal
import sys

import braid


class Signalled(KeyboardInterrupt):
    pass


@contextlib.contextmanager
def signal_after(seconds):
    """A real signal, which finds the rank waiting more often than not."""

    def handler(*_):
        raise Signalled

    signal.signal(signal.SIGALRM, handler)
    try:
        signal.setitimer(signal.ITIMER_REAL, seconds)
        yield
    finally:
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        signal.setitimer(signal.ITIMER_REAL, 0)


@contextlib.contextmanager
def signal_at_line(count, function=None):
    """What a handler does, but before any line of Braid's, or of one of its functions, with the same chance, however brief."""
    package = os.path.dirname(braid.__file__)

    def trace(frame, event, _):
        nonlocal count
        if not frame.f_code.co_filename.startswith(package) or function not in (None, frame.f_code.co_name):
            return None
        count -= event == "line"
        if count == 0:
            raise Signalled
        return trace

    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(None)
