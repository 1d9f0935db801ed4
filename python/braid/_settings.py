"""Settings that come from the environment."""

import os

_SWITCH = {"1": True, "true": True, "yes": True, "on": True, "0": False, "false": False, "no": False, "off": False}


def choice(variable: str, *choices: str) -> str:
    """One of them, in lower case, or "" if it is not set."""
    value = os.environ.get(variable, "").strip().lower()
    if value and value not in choices:
        raise ValueError(f"{variable} is {os.environ[variable]!r}: use one of {', '.join(choices)}")
    return value


def switch(variable: str, default: bool) -> bool:
    return _SWITCH.get(choice(variable, *_SWITCH), default)
