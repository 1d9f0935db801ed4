"""What messages cost that wait for their receives."""

import sys

import numpy as np
import pytest
from conftest import PATIENT, each, eventually
from test_upgrade import restart

from braid import _mail
from braid._mail import Mailbox

ROOM, SIZE = 256 << 10, 64 << 10


@pytest.fixture
def boxes(lab):
    pair = [Mailbox(PATIENT, lab.env(site)["BRAID_AGENT"]) for site in ("east", "west")]
    yield pair
    for box in pair:
        box.close(0)


@pytest.fixture
def little_room(monkeypatch):
    """It never grows."""
    monkeypatch.setattr(_mail, "_ROOM", ROOM)
    monkeypatch.setattr(_mail, "_DOUBLING", 1e9)


def send(box, to, number, tag=0, sender=0, size=SIZE):
    return box.send(0, sender, 1, to.address, tag, np.full(size // 4, number, np.int32).view(np.uint8))


def receive(box, origin, tag=0, sender=0):
    taken = []
    box.wait(box.receive(0, sender, tag, taken.append, "" if sender is None else origin.address), PATIENT)
    return taken[0].view(np.int32)[-1]


def fill(sender, receiver):
    """Send until the receiver says that it has no room. Returns how many, and one more that is held back."""
    count = 2 * ROOM // SIZE
    for number in range(count):
        send(sender, receiver, number)
    eventually(lambda: sender._routes[receiver.address].paused)
    return count, send(sender, receiver, count)


@pytest.mark.parametrize("tags", [1, 1 << 30])
def test_a_receive_takes_the_same_work_however_many_messages_wait(boxes, tags):
    sender, receiver = boxes
    receiver.receive(-1, None, 0, print)  # as a store's does

    def lines_for_the_last_of(count):
        for number in range(count):
            send(sender, receiver, number, number % tags, size=4)
        send(sender, receiver, 0, tag=-1, size=4)
        receive(receiver, sender, tag=-1)
        lines, taken = [], []

        def trace(frame, event, argument):
            lines.append(event)
            return trace

        sys.settrace(trace)
        Mailbox.receive.__wrapped__(receiver, 0, 0, (count - 1) % tags, taken.append, sender.address)
        sys.settrace(None)
        assert taken[0].view(np.int32)[0] == (0 if tags == 1 else count - 1)
        for number in range(count - 1):
            receive(receiver, sender, number % tags)
        return len(lines)

    assert lines_for_the_last_of(500) < 2 * lines_for_the_last_of(5)
    assert not receiver._arrived and len(receiver._awaited) == 1


def test_receives_from_anyone_keep_their_place_in_the_order(boxes):
    sender, receiver = boxes
    for number, rank in enumerate([2, 1, 2, 1]):
        send(sender, receiver, number, sender=rank)
    send(sender, receiver, 0, tag=1)
    receive(receiver, sender, tag=1)
    assert [receive(receiver, sender, sender=rank) for rank in (None, None, 1, None)] == [0, 1, 3, 2]
    taken = [[], [], []]
    awaited = [receiver.receive(0, rank, 0, into.append) for rank, into in zip((1, None, 1), taken)]
    for number in range(3):
        send(sender, receiver, number, sender=1)
    receiver.wait(awaited[-1], PATIENT)
    assert [into[0][0] for into in taken] == [0, 1, 2]


def test_a_send_waits_until_its_receiver_has_room(boxes, little_room):
    sender, receiver = boxes
    count, held = fill(sender, receiver)
    answer = send(receiver, sender, 7, sender=1)  # which takes longer than that send would
    assert receive(sender, receiver, sender=1) == 7 and answer.error is None
    assert not held.done
    assert [receive(receiver, sender) for _ in range(count + 1)] == list(range(count + 1)) and held.error is None


def test_a_full_receiver_gets_the_message_that_it_waits_for(boxes, little_room):
    sender, receiver = boxes
    fill(sender, receiver)
    send(sender, receiver, 7, tag=1)
    assert receive(receiver, sender, tag=1) == 7


def test_ranks_may_both_send_before_either_receives(boxes, little_room):
    def swap(own):
        box, other = boxes[own], boxes[1 - own]
        for number in range(100):
            box.wait(send(box, other, number), PATIENT)
        return [receive(box, other) for _ in range(100)]

    assert each(swap, [0, 1]) == [list(range(100))] * 2


def test_the_room_grows_for_a_receiver_that_waits_in_some_other_way(boxes, little_room, monkeypatch):
    sender, receiver = boxes
    _, held = fill(sender, receiver)
    assert not held.done
    monkeypatch.setattr(_mail, "_DOUBLING", 0.01)
    sender.wait(held, PATIENT)


def test_a_sender_that_leaves_holds_nothing_back(boxes, little_room):
    sender, receiver = boxes
    count, _ = fill(sender, receiver)
    for number in range(count + 1, 100):
        send(sender, receiver, number)
    sender.close(PATIENT)
    assert [receive(receiver, sender) for _ in range(100)] == list(range(100))


@pytest.mark.parametrize("host", ["east/0", "west/0"])
def test_an_agent_may_be_restarted_while_a_send_is_held_back(lab, boxes, little_room, host):
    sender, receiver = boxes
    count, held = fill(sender, receiver)
    restart(lab, host)
    eventually(lambda: not sender._moving and not receiver._moving)
    sender.wait(held, PATIENT)
    assert [receive(receiver, sender) for _ in range(count + 1)] == list(range(count + 1))
