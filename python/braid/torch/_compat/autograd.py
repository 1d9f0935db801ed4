"""The backward pass that a thread is in, and its callbacks."""

from __future__ import annotations

import functools
import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any

import torch

NO_PASS = -1

_thread = threading.local()  # its "is_nested" says that its last pass was begun inside another
_under_way: set[object] = set()  # an item for each pass, of any thread
_outermost: dict[int, list[Callable[[bool], None]]] = {}  # by thread, what to call once its outermost pass has ended
_watchers: weakref.WeakKeyDictionary[Any, Callable[[Any], None]] = weakref.WeakKeyDictionary()  # see before_each_pass()


def backward_pass() -> int:
    """The number of the backward pass that this thread is in, or NO_PASS."""
    return torch._C._current_graph_task_id()


def in_backward() -> bool:
    return backward_pass() != NO_PASS


def any_thread_in_backward() -> bool:
    return in_backward() or bool(_under_way)


def in_compiled_backward() -> bool:
    """Whether compiled autograd is running this thread's pass, and so will drop the callbacks of after_backward()."""
    return in_backward() and getattr(sys.modules.get("torch._dynamo.compiled_autograd"), "in_compiled_autograd_region", False)


def in_autograd_node() -> bool:
    """False in a pass's last callbacks."""
    return torch._C._current_autograd_node() is not None


def may_reach(parameters: Iterable[torch.Tensor]) -> bool:
    """Whether this thread's pass may give any of them a gradient. One that is inside another cannot tell what that will do."""
    nodes = (torch.autograd.graph.get_gradient_edge(each).node for each in parameters if each.requires_grad)
    try:
        with torch.inference_mode(False):  # a functional collective has turned autograd off, and a node is found through it
            return getattr(_thread, "is_nested", False) or any(map(torch._C._will_engine_execute_node, nodes))
    except RuntimeError:  # autograd.grad() has been asked for that one's
        return True


def after_backward(callback: Callable[[], None]) -> None:
    """Run the callback as the pass ends, after those that are queued already."""
    torch.autograd.Variable._execution_engine.queue_callback(callback)


@functools.cache
def when_backward_raises(callback: Callable[[], None]) -> None:
    """Call it while any outermost backward pass's exception is being handled. Autograd then drops those of after_backward()."""
    run = torch.autograd._engine_run_backward

    @functools.wraps(run)
    def running(*args: Any, **kwargs: Any) -> Any:
        was_nested, this_pass, has_raised = getattr(_thread, "is_nested", False), object(), True
        is_outermost = not in_backward()
        try:
            _under_way.add(this_pass)
            _thread.is_nested = not is_outermost
            if is_outermost:
                _outermost[threading.get_ident()] = []
                for watcher, method in list(_watchers.items()):
                    method(watcher)
            result = run(*args, **kwargs)
            has_raised = False
            return result
        except Exception:
            if is_outermost:
                callback()
            raise
        finally:
            _under_way.discard(this_pass)
            _thread.is_nested = was_nested
            with ExitStack() as ending:  # which calls them all, though one may raise
                for end in reversed(_outermost.pop(threading.get_ident(), []) if is_outermost else []):
                    ending.callback(end, has_raised)

    torch.autograd._engine_run_backward = running


def before_each_pass(watcher: Any, method: Callable[[Any], None]) -> None:
    """While the watcher lives, call its method before any outermost pass has added to a gradient. It needs when_backward_raises()."""
    _watchers[watcher] = method


def after_outermost_pass(callback: Callable[[bool], None]) -> bool:
    """Call it, with whether the pass has raised, just before backward() returns, on that thread. False if no pass is under way.

    It needs when_backward_raises(). A GPU's thread does not say whose pass it runs, so that is taken to be the latest.
    """
    callbacks = _outermost.get(threading.get_ident(), [None, *_outermost.values()][-1])
    if callbacks is None or not in_backward():
        return False
    callbacks.append(callback)
    return True


def after_node(callback: Callable[[], None]) -> None:
    """Run the callback once, in the pass of the node that this thread is running, when that node has returned."""

    def hook(*unused: Any) -> None:
        handle.remove()
        callback()

    handle = torch._C._current_autograd_node().register_hook(hook)


def is_profiling() -> bool:
    """Whether any thread is."""
    return torch.autograd.profiler._is_profiler_enabled


def version_of(tensor: Any) -> int:
    """A number that grows whenever the tensor, or this rank's shard of it, is changed in place."""
    return tensor._version + (tensor._local_tensor._version if hasattr(tensor, "to_local") else 0)


def own_version_of(tensor: Any) -> int:
    """Without its shard's, which FSDP2 may replace with a padded copy in the first forward pass."""
    return tensor._version
