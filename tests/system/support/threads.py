"""Threads that run beside the statements of a test."""

import threading
from contextlib import contextmanager


@contextmanager
def run_thread(target, is_stopped):
    """Run `target` in a thread. At the end of the block, set the event `is_stopped` and join the thread."""
    thread = threading.Thread(target=target)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
