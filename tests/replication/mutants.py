"""Each rule of the protocol, a change that removes it, and the scenario that must then fail.

A `Swap` puts another function or constant in place of one. A `Mutant` edits one function's source
in memory, for a rule that lies in the middle of it. Either fails to apply once its target is gone.
"""

import inspect
import sys
import textwrap
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from math import inf
from random import Random
from typing import NamedTuple

import pytest
from msgspec import structs
from replication import test_admission as admission
from replication import test_copies as copies
from replication import test_first_answers as first_answers
from replication import test_frames as frames
from replication import test_giving_up as giving_up
from replication import test_hand_over as hand_over
from replication import test_links as links
from replication import test_migrate as migrate
from replication import test_pages as pages
from replication import test_pieces as pieces
from replication import test_reads as reads
from replication import test_restores as restores
from replication import test_saves as saves
from replication import test_tails as tails
from replication import test_tangles as tangles
from replication.script import all_in_range

from wakemap.replication.members.members import Members
from wakemap.replication.members.peers import Peers
from wakemap.replication.saving import guests, mending, origin, placement, recovery
from wakemap.replication.saving.bequest import Bequeathing
from wakemap.replication.saving.estate import Estate
from wakemap.replication.saving.fetching import Fetching
from wakemap.replication.saving.keeper import Keeper
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.mending import Mending
from wakemap.replication.saving.pages import Pages
from wakemap.replication.saving.placement import Placement
from wakemap.replication.saving.recovery import Recovery
from wakemap.replication.saving.retention import Retention
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import Saves
from wakemap.replication.saving.settling import Settling
from wakemap.replication.saving.writer import Writer
from wakemap.replication.spread.bridges import Bridges
from wakemap.replication.spread.broadcast import Broadcasting
from wakemap.replication.spread.listings import Listings
from wakemap.replication.spread.wants import Wants
from wakemap.replication.state import heads
from wakemap.replication.state.cold import Cold, is_page
from wakemap.replication.state.links import Calls
from wakemap.replication.state.registers import Card, Codec
from wakemap.replication.state.replica import Replica


class Swap(NamedTuple):
    owner: object
    name: str
    wrap: Callable
    """From what is there to what takes its place."""
    scenario: Callable

    def apply(self, monkeypatch):
        monkeypatch.setattr(self.owner, self.name, self.wrap(getattr(self.owner, self.name)))


class Mutant(NamedTuple):
    function: Callable
    old: str
    new: str
    scenario: Callable

    def apply(self, monkeypatch):
        source = textwrap.dedent(inspect.getsource(self.function))
        if source.count(self.old) != 1:
            raise LookupError(f"{self.function.__qualname__} no longer has {self.old!r} once")
        made = {}
        in_class = "class Holder:\n" + textwrap.indent(source.replace(self.old, self.new), "    ")
        exec(in_class, vars(sys.modules[self.function.__module__]), made)  # So that super() works.
        mutated = getattr(made["Holder"], self.function.__name__)
        monkeypatch.setattr(
            inspect.unwrap(self.function), "__code__", inspect.unwrap(mutated).__code__
        )


def value(constant):
    return lambda _: constant


def always(result):
    return lambda _: lambda *_, **__: result


def before_the_disk(method):
    """Whatever it leaves to follow an fsync is done at once."""

    def hasty(self, *args, **options):
        self._io.when_durable = lambda then: then()
        try:
            return method(self, *args, **options)
        finally:
            del self._io.when_durable

    return hasty


def with_patches(scenario):
    def run():
        with pytest.MonkeyPatch.context() as monkeypatch:
            scenario(*[monkeypatch] * ("monkeypatch" in inspect.signature(scenario).parameters))

    return run


def on_taking(change):
    return lambda take: lambda self, held, pieces: take(self, *change(held, pieces))


def unmarked(union):
    """No guest is found to be a repeat."""

    def add_up(parts):
        whole = union(parts)
        found = sorted((k for part in parts for k in part.links.values()), key=lambda k: k.tip)
        return replace(whole, links={link.stream: link for link in found})

    return add_up


def without_heads(pieces):
    return lambda self, held: {n: its for n, its in pieces(self, held).items() if n[:1] != b"h"}


def without_guests(held, pieces):
    return held, tuple(piece for piece in pieces if is_page(piece[0]))


def without_tails(own_items):
    def published_only(self):
        held = self._ledger.held
        self._ledger.held = {s: its for s, its in held.items() if self._replica.knows(its.head)}
        items = [*own_items(self)]
        self._ledger.held = held
        return items

    return published_only


def only_published(answer):
    def named(self, craft, call):
        tips = tuple(tip for head in self._replica.heads(craft) for tip in head.tips)
        return structs.replace(answer(self, craft, call), tips=tips)

    return named


def without_lost_pages(review):
    def forgetful(self):
        review(self)
        self._since = {n: at for n, at in self._since.items() if n not in self._replica.lost}

    return forgetful


def without_ends(find):
    def heedless(*args):
        with suppress(heads.Ended):
            return find(*args)

    return heedless


def by_round(_):
    return lambda cold, head, other: head.rank >= other.rank


def by_tips_alone(contains):
    return lambda cold, head, other: (
        contains(cold, head, other) and all(heads.has_tip(cold, head, tip) for tip in other.tips)
    )


def by_silence(_):
    def is_lost(self, name):
        is_late = self._io.now - self._since.get(name, inf) > 15
        return is_late and self._lacks(name) and not self._members.silent()

    return is_lost


def by_count(_):
    return lambda self, tip: any(h.n >= tip.batches for h in self.heads(tip.stream & 0xFFFF))


MUTANTS = {
    "a boot has a random name": Swap(
        origin,
        "new_stream",
        lambda new: lambda craft, above, _: new(craft, above, Random(0)),
        partial(
            restores.test_a_copy_from_a_history_that_the_fleet_has_left_brings_it_back,
            whose="origin",
            batches=1,
            as_images=False,
        ),
    ),
    "a boot goes on from its disk's head": Swap(
        Writer,
        "_exact",
        always(None),
        links.test_a_reboot_leaves_nothing_to_mend,
    ),
    "a call that a head has is not folded": Swap(
        Writer,
        "_find",
        lambda find: (
            lambda self, among, call, *rest: find(
                self, among if call.stream == self._stream else (), call, *rest
            )
        ),
        partial(tails.test_so_is_one_that_a_restarted_origin_calls_saved, moment=1),
    ),
    "a call that may be in a missing page is not folded": Swap(
        Writer,
        "_doubt",
        always(None),
        links.test_a_repeat_that_waits_for_a_lost_disk_to_catch_up_is_looked_for_in_the_pages,
    ),
    "guests are added up in blocks": Swap(
        guests,
        "BLOCK",
        value(1 << 40),
        with_patches(
            partial(links.test_a_fork_of_more_guests_than_a_disk_keeps_pieces_is_mended, "origin")
        ),
    ),
    "a guest has a piece of its own": Swap(
        Writer,
        "_is_next",
        always(True),
        partial(
            tails.test_a_repeat_counts_once_although_the_origin_and_a_keeper_have_forgotten_it,
            disk="empty",
            moment=3,
        ),
    ),
    "nothing is folded onto a tail": Swap(
        Saves,
        "holds_up",
        always(False),
        partial(
            saves.test_32_calls_that_come_in_any_order_take_about_one_round_trip, in_range=None
        ),
    ),
    "a shared step is read with its number of batches": Mutant(
        Codec._after_batch,
        "change, count)",
        "change)",
        partial(
            saves.test_32_calls_that_come_in_any_order_take_about_one_round_trip,
            in_range=all_in_range,
        ),
    ),
    "a save takes three disks": Swap(
        placement, "QUORUM", value(1), saves.test_a_save_waits_for_every_disk_that_it_counts
    ),
    "the origin's disk comes first": Swap(
        Saves,
        "start",
        before_the_disk,
        saves.test_a_batch_lost_with_its_fsync_was_not_marked_as_seen,
    ),
    "a keeper's disk comes before its word": Swap(
        Keeper, "on_save", before_the_disk, saves.test_a_save_waits_for_every_disk_that_it_counts
    ),
    "saved is said once a boot would count it": Swap(
        Ledger,
        "put_published",
        before_the_disk,
        partial(reads.test_a_batch_is_called_saved_only_once_a_boot_would_count_it, fsync_s=0.3),
    ),
    "keepers have the boot's piece": Swap(
        Keeper,
        "take",
        on_taking(lambda held, pieces: (replace(held, piece=b"", base=None, advances=()), pieces)),
        links.test_reads_stand_while_a_craft_cannot_tell_whether_a_head_holds_what_it_has_shown,
    ),
    "keepers have the guests' pieces": Swap(
        Keeper,
        "take",
        on_taking(without_guests),
        with_patches(
            partial(links.test_a_fork_of_more_guests_than_a_disk_keeps_pieces_is_mended, "another")
        ),
    ),
    "keepers have the new pages": Swap(
        Keeper,
        "take",
        on_taking(lambda held, pieces: (held, [its for its in pieces if not is_page(its[0])])),
        partial(
            links.test_a_page_that_is_sealed_among_strangers_outlives_its_craft_s_disk,
            5,
            retired=False,
        ),
    ),
    "and hand them over": Swap(
        Bequeathing,
        "_is_bequeathed",
        lambda _: lambda self, name: not is_page(name),
        partial(
            links.test_a_page_that_is_sealed_among_strangers_outlives_its_craft_s_disk,
            5,
            retired=True,
        ),
    ),
    "a piece outlives its head": Swap(
        Ledger,
        "release",
        lambda release: lambda self, stream, keep_pieces: release(self, stream, False),
        links.test_the_pieces_of_earlier_boots_are_handed_over,
    ),
    "a keeper finishes a tail": Swap(
        Keeper,
        "_wait_s",
        value(inf),
        partial(
            tails.test_a_batch_is_counted_and_settled_while_only_one_keeper_runs,
            holder=1,
            moment=3,
            in_range=None,
        ),
    ),
    "a boot finishes the tails on its disk": Swap(
        Keeper,
        "start",
        always(None),
        partial(tails.test_the_origin_finishes_its_save_among_strangers, moment=1, in_range=None),
    ),
    "a lone neighbour relays": Swap(
        Saves,
        "hurry",
        always(None),
        partial(
            saves.test_craft_in_a_line_save_through_their_one_neighbour,
            then="nothing",
            in_range=all_in_range,
        ),
    ),
    "a keeper lets go only once its disk has more": Swap(
        Keeper,
        "tick",
        lambda tick: lambda self: (setattr(self, "_passed", (-1, self._passed[1])), tick(self)),
        links.test_a_keeper_that_has_only_heard_of_a_later_head_still_has_its_own_after_a_crash,
    ),
    "three disks are not on one machine": Swap(
        Placement,
        "are_enough",
        lambda _: lambda self, holders, origin: len(holders) > 2,
        partial(
            saves.test_no_batch_is_saved_on_one_machine_while_another_is_in_reach,
            fsync_s=0.002,
            seed=0,
        ),
    ),
    "a craft that was never heard may be elsewhere": Swap(
        Members,
        "unplaced",
        always(frozenset()),
        partial(
            saves.test_no_batch_is_saved_on_one_machine_while_another_is_in_reach,
            fsync_s=0.002,
            seed=0,
        ),
    ),
    "that holds after a first save too": Mutant(
        Placement.are_enough,
        "members.roster.founders",
        "1",
        saves.test_a_craft_that_has_saved_still_awaits_a_machine_whose_cards_it_lacks,
    ),
    "a head is dropped only for one that contains it": Swap(
        heads, "contains", by_round, restores.test_a_fork_is_mended_although_its_craft_is_gone
    ),
    "a head that cannot be compared waits": Swap(
        heads,
        "sort_out",
        lambda sort: lambda *args: heads.Sorted(sort(*args).placed),
        links.test_reads_stand_while_a_craft_cannot_tell_whether_a_head_holds_what_it_has_shown,
    ),
    "a page that two heads share is not needed": Swap(
        heads,
        "contains",
        by_tips_alone,
        links.test_rival_mends_become_one_although_a_page_that_both_have_is_lost,
    ),
    "a fine body that a tail has is not wanted": Mutant(
        Fetching._due_for_mends,
        "self._has",
        "lambda _: False",
        giving_up.test_a_craft_whose_save_is_slow_does_not_take_its_last_fine_body_for_lacking,
    ),
    "a repeat is counted once": Swap(
        heads,
        "union",
        unmarked,
        partial(
            links.test_any_heads_are_compared_and_counted_as_their_sets_of_calls_are,
            seed=0,
            window=20,
        ),
    ),
    "only sums that share no call are added": Swap(
        Calls, "overlaps", always(False), restores.test_a_fork_is_mended_although_its_craft_is_gone
    ),
    "a token is checked by names": Swap(
        Replica, "shows", by_count, reads.test_the_one_exception_loses_nothing_and_fools_no_token
    ),
    "heads are mended": Swap(
        Mending, "try_for", always(None), restores.test_a_fork_is_mended_although_its_craft_is_gone
    ),
    "another craft mends for one that is gone": Swap(
        Mending,
        "_is_its_turn",
        lambda _: lambda self, craft: craft == self._members.me,
        restores.test_a_fork_is_mended_although_its_craft_is_gone,
    ),
    "a mend makes the whole": Swap(
        Mending,
        "_add_piece",
        lambda add: lambda self, total, name: (add(self, total, name), total.lacking.clear()),
        links.test_reads_stand_while_a_craft_cannot_tell_whether_a_head_holds_what_it_has_shown,
    ),
    "a boot's last head is kept": Swap(
        Ledger,
        "pieces_of",
        without_heads,
        links.test_a_boot_that_goes_on_after_a_mend_has_taken_its_first_batches_is_mended_again,
    ),
    "a mend opens pages": Swap(
        mending,
        "_MOST_LINKS",
        value(0),
        partial(
            links.test_a_copy_that_goes_on_after_a_mend_is_added_to_boots_in_a_page,
            flights=2,
        ),
    ),
    "a coarse head is mended alone": Swap(
        Mending,
        "_mend",
        lambda mend: lambda *args: mend(*args) or True,
        links.test_a_head_whose_fine_body_is_lost_settles_in_a_fork_that_cannot_be_mended,
    ),
    "a lasting fork finishes rounds": Swap(
        Writer,
        "_beside",
        lambda beside: lambda *args: None if beside(*args) else beside(*args),
        with_patches(links.test_a_fork_that_cannot_be_mended_leaves_version_bounded),
    ),
    "a head that is set aside holds no call": Swap(
        Replica,
        "is_aside",
        always(False),
        links.test_a_call_that_only_a_head_beyond_comparing_holds_does_not_stay_pending,
    ),
    "the pieces of the latest saves stay": Swap(
        Cold,
        "trim",
        lambda trim: lambda self, latest: trim(self, ()),
        with_patches(links.test_a_disk_with_no_room_for_pieces_keeps_those_of_its_latest_saves),
    ),
    "a piece is awaited until all craft are heard": Swap(
        Members,
        "was_joined",
        always(True),
        with_patches(pieces.test_after_a_rollback_that_leaves_no_trace_every_guest_stays_single),
    ),
    "a fine body that has gone on is not lacked": Swap(
        Fetching,
        "_went_on",
        always(False),
        giving_up.test_a_keeper_does_not_lack_a_fine_body_that_has_gone_on_into_a_later_head,
    ),
    "a mend's pages go ahead of it": Swap(
        Saves,
        "_ahead",
        always(()),
        with_patches(
            partial(pieces.test_a_mend_is_saved_although_its_pages_exceed_the_longest_message, None)
        ),
    ),
    "all pieces stay during a roll call": Mutant(
        Retention._unsure,
        "*calling, ",
        "",
        with_patches(partial(pieces.test_any_number_of_repeats_leave_no_row_off_the_map, "lost")),
    ),
    "and until all are heard after a retirement": Mutant(
        Retention._unsure,
        "*retired, ",
        "",
        with_patches(partial(pieces.test_any_number_of_repeats_leave_no_row_off_the_map, "stolen")),
    ),
    "and beside a fork": Mutant(
        Retention._unsure,
        "*forked, *replica.missing, *calling, ",
        "",
        with_patches(links.test_a_disk_keeps_more_pieces_while_it_knows_of_a_fork),
    ),
    "a lost page stays wanted": Swap(
        Fetching,
        "_review_wants",
        without_lost_pages,
        links.test_a_head_that_is_set_aside_spreads_once_an_old_disk_brings_its_lost_page_back,
    ),
    "a feed that format 5 had ended takes no call": Swap(
        heads,
        "find",
        without_ends,
        lambda: [*map(migrate.test_an_upgrade_loses_and_doubles_nothing, migrate.STORMS)],
    ),
    "a retired craft's feed takes one window": Swap(
        Writer,
        "_has_outstayed",
        always(False),
        hand_over.test_a_retired_craft_s_feed_takes_one_window_of_new_numbers_and_any_repeat,
    ),
    "a feed shows a disk to be old": Swap(
        Recovery,
        "on_call",
        always(None),
        partial(
            reads.test_an_image_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart,
            sign="feed",
        ),
    ),
    "a sensor that is ahead holds up reads": Swap(
        Recovery,
        "_lacks",
        always(False),
        reads.test_a_sensor_that_is_rightly_ahead_of_an_image_holds_up_reads,
    ),
    "keepers get time after a power cut": Swap(
        recovery,
        "_BOOTING_S",
        value(0),
        partial(reads.test_after_a_power_cut_an_image_awaits_keepers_that_are_slow_to_boot, None),
    ),
    "a mend waits for fine bodies": Swap(
        Mending,
        "_is_usable",
        always(True),
        links.test_a_mend_waits_for_the_fine_body_of_keepers_that_are_off,
    ),
    "a lost fine body is given up": Swap(
        Fetching,
        "is_lost",
        always(False),
        partial(
            restores.test_a_fleet_saves_after_a_restore_while_the_newest_copy_is_off,
            empty=False,
            in_range=None,
        ),
    ),
    "a page is lost only by answers": Swap(
        Fetching,
        "is_lost",
        by_silence,
        giving_up.test_a_page_is_not_lost_while_craft_that_have_it_are_heard_but_cannot_hear,
    ),
    "so is a fine body": Swap(
        Fetching,
        "is_lost",
        by_silence,
        partial(
            giving_up.test_a_mend_waits_for_the_fine_body_of_keepers_that_are_heard_but_cannot_publish,
            disk="lost",
        ),
    ),
    "or wait for a page": Mutant(
        Fetching._has,
        "craft in replica.missing",
        "False",
        with_patches(
            giving_up.test_keepers_do_not_lack_the_fine_body_of_a_head_that_only_waits_for_a_page
        ),
    ),
    "a fine body may yet be handed over": Mutant(
        Fetching._lacks,
        "self._members.yet_to_hand_over",
        "False",
        giving_up.test_a_mend_waits_for_the_fine_body_of_keepers_that_have_yet_to_hand_over,
    ),
    "no card lacks what its craft has just got": Mutant(
        Fetching.tick,
        " and not members.notes_changed",
        "",
        lambda: [
            giving_up.test_an_heir_s_last_card_does_not_lack_the_fine_body_that_it_has_inherited(s)
            for s in range(4)
        ],
    ),
    "a fine body that is wanted is settled": Mutant(
        Settling._is_due,
        "in self._fetching.turns",
        "in ()",
        giving_up.test_on_radios_a_lost_disk_has_its_head_settled_without_an_order,
    ),
    "a mender has the heads before their pieces": Swap(
        Fetching,
        "_due_for_mends",
        lambda _: lambda self: sorted(self.for_mends),
        giving_up.test_a_batch_whose_piece_a_mender_has_fetched_is_counted_after_all_other_disks_are_lost,
    ),
    "no tail is left to an origin that calls the roll": Mutant(
        Saves._is_delayed,
        "has_forgotten or ",
        "",
        with_patches(
            giving_up.test_on_a_busy_channel_keepers_leave_no_tail_to_an_origin_that_has_forgotten_it
        ),
    ),
    "reads await a fork that finished rounds rest on": Swap(
        Replica,
        "_await_beside",
        always(None),
        with_patches(
            giving_up.test_no_read_says_that_rounds_are_finished_without_the_fork_that_has_some
        ),
    ),
    "an heir takes items only in their order": Mutant(
        Estate.on_bequest,
        'self._coming.get(key, (0, b""))',
        'self._coming.get(key, (bequest.item, b""))',
        partial(
            hand_over.test_an_heir_that_loses_its_disk_just_before_the_end_gets_all_again,
            in_range=None,
            as_image=False,
        ),
    ),
    "an heir's disk has the heads that it was spared": Mutant(
        Estate.on_bequest,
        "self._heard.keep(self._known)",
        "True",
        hand_over.test_an_heir_writes_down_the_heads_that_it_had_only_heard_of,
    ),
    "it has them before their pieces": Mutant(
        Estate.on_bequest,
        "bequest.tips is not None or",
        "whole != LAST or",
        hand_over.test_an_heir_stores_no_piece_of_a_head_that_it_has_only_heard_of,
    ),
    "each bequest is confirmed by itself": Mutant(
        Estate.on_bequest,
        "key in self._finished",
        "craft in dict(self._finished)",
        partial(
            hand_over.test_a_second_bequest_of_a_craft_is_confirmed_only_by_the_heir_s_disk_too,
            in_range=all_in_range,
            is_written=True,
        ),
    ),
    "inherited pieces stay, also through a boot": Swap(
        Cold,
        "write_inherited",
        always(None),
        with_patches(hand_over.test_heirs_have_room_for_the_pieces_of_a_bequest_beside_their_own),
    ),
    "a card is stored without its pieces": Swap(
        Card,
        "stored",
        lambda _: lambda self: self,
        giving_up.test_no_disk_is_left_with_a_piece_whose_card_came_before_its_head,
    ),
    "pieces are fetched": Swap(
        Ledger,
        "piece",
        lambda piece: lambda self, name: piece(self, name) if is_page(name) else None,
        links.test_reads_stand_while_a_craft_cannot_tell_whether_a_head_holds_what_it_has_shown,
    ),
    "a disk in doubt skips rounds": Swap(
        origin,
        "_UNHEARD_ROUNDS",
        value(0),
        links.test_a_disk_in_doubt_finishes_no_round_and_writes_in_none_that_is_finished,
    ),
    "rounds are finished only by a writer that is sure": Swap(
        Writer,
        "_beside",
        always(()),
        links.test_a_disk_in_doubt_finishes_no_round_and_writes_in_none_that_is_finished,
    ),
    "a bad disk calls the roll": Swap(
        Roll,
        "call",
        always(None),
        reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it,
    ),
    "a head shows a disk to be old": Swap(
        Recovery,
        "on_own_tips",
        always(None),
        reads.test_after_a_power_cut_an_image_fools_no_token_while_its_keepers_are_slow_to_boot,
    ),
    "a card shows a disk to be old": Swap(
        Recovery,
        "on_own_card",
        always(None),
        partial(
            reads.test_an_image_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart,
            sign="boots",
        ),
    ),
    "a token shows a disk to be old": Swap(
        Recovery,
        "on_token",
        always(None),
        reads.test_after_a_power_cut_an_image_fools_no_token_while_its_keepers_are_slow_to_boot,
    ),
    "witnesses are heard": Swap(
        Recovery,
        "on_answer",
        lambda _: lambda self, craft, answer: self._testified.add(craft),
        partial(reads.test_an_image_asks_craft_in_reach_that_gossip_does_not_lead_to, size=9),
    ),
    "running copies call no new roll": Swap(
        Roll,
        "tick",
        lambda tick: lambda self, _: tick(self, False),
        partial(copies.test_two_running_copies_do_not_keep_all_other_cards_changing, None),
    ),
    "nor do they fetch pieces": Swap(
        Fetching,
        "tick",
        lambda tick: lambda self, _: tick(self, False),
        copies.test_two_running_copies_leave_it_to_others_to_fetch_the_pieces_of_a_mend,
    ),
    "the caller answers too": Swap(
        Roll,
        "_is_heard",
        lambda heard: lambda self, craft: craft == self._members.me or heard(self, craft),
        reads.test_a_restored_craft_awaits_a_saved_batch_that_only_its_own_copy_has_unpublished,
    ),
    "an answer names tails": Swap(
        Roll,
        "answer",
        only_published,
        links.test_a_lost_disk_awaits_a_saved_batch_that_its_keepers_have_yet_to_publish_again,
    ),
    "a roll call awaits silent craft": Swap(
        Roll,
        "_is_heard",
        lambda heard: lambda self, craft: self._members.is_silent(craft) or heard(self, craft),
        reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it,
    ),
    "a save's disks keep its pages": Swap(
        Cold,
        "put",
        lambda put: lambda self, name, data, is_spare=True: put(self, name, data, True),
        with_patches(pages.test_keepers_that_are_no_wards_keep_the_pages_of_an_island),
    ),
    "a ward fetches all pages": Swap(
        Pages,
        "_charges",
        always([]),
        with_patches(pages.test_pages_outlive_any_number_of_disks_that_are_lost_in_turn),
    ),
    "reads are withheld for a head whose page is lost": Swap(
        Replica,
        "_note_aside",
        lambda note: lambda self, *args: (note(self, *args), self.withheld.clear()),
        pages.test_a_craft_that_has_shown_a_head_whose_page_is_lost_refuses_reads_and_says_why,
    ),
    "reads stand at a head that is set aside": Swap(
        Replica,
        "_note_owed",
        always(None),
        links.test_reads_stand_while_a_craft_cannot_tell_whether_a_head_holds_what_it_has_shown,
    ),
    "a retired craft hands over": Swap(
        Bequeathing,
        "tick",
        always(None),
        partial(
            hand_over.test_an_island_that_is_retired_hands_over_when_it_returns,
            apart_s=20,
            restart=False,
            in_range=None,
        ),
    ),
    "it hands over its pieces": Swap(
        Bequeathing,
        "_is_bequeathed",
        always(False),
        links.test_the_pieces_of_earlier_boots_are_handed_over,
    ),
    "it hands over its tails": Swap(
        Bequeathing,
        "_own_items",
        without_tails,
        partial(
            hand_over.test_craft_that_are_retired_in_the_middle_of_a_save_lose_nothing,
            returning="origin",
            moment=1,
        ),
    ),
    "a keeper settles": Swap(
        Settling,
        "_is_due",
        lambda due: (
            lambda self, head, quiet, as_keeper: not as_keeper and due(self, head, quiet, as_keeper)
        ),
        partial(
            tails.test_a_batch_is_counted_and_settled_while_only_one_keeper_runs,
            holder=1,
            moment=3,
            in_range=None,
        ),
    ),
    "a keeper is known to three older craft": Mutant(
        Members.admitted,
        "self.roster.founders or ",
        "",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await, 0),
    ),
    "two sponsors are too few": Mutant(
        Members._first_unadmitted,
        "[-_SPONSORS]",
        "[-2]",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await, 1),
    ),
    "sponsors are admitted themselves": Mutant(
        Members._first_unadmitted,
        " if c < known]",
        "]",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await, 0),
    ),
    "a sponsor has the roster on disk": Swap(
        Members,
        "on_roster",
        before_the_disk,
        admission.test_a_roster_that_is_not_on_disk_admits_nobody,
    ),
    "a retired sponsor still counts": Mutant(
        Members._first_unadmitted,
        "for c in cards",
        "for c in self.serving(cards)",
        admission.test_retiring_a_sponsor_takes_no_admission_back,
    ),
    "a keeper's own word places it": Mutant(
        Members.machine,
        " or said == self.my_machine",
        "",
        links.test_craft_that_have_moved_onto_one_machine_are_not_taken_to_be_where_their_cards_say,
    ),
    "an asker that is ahead is pulled from": Swap(
        Bridges,
        "on_shown",
        always(None),
        tangles.test_a_craft_that_is_only_pulled_by_its_neighbour_pulls_back,
    ),
    "former addresses are tried": Swap(
        Peers,
        "locate",
        lambda locate: lambda self, *args: (locate(self, *args), self.former.clear()),
        copies.test_craft_find_each_other_again_after_copies_have_taken_all_their_cards_elsewhere,
    ),
    "a craft that pushes is checked": Swap(
        Peers,
        "pushed",
        always(None),
        partial(tangles.test_gateways_that_met_by_radio_use_their_direct_link, tangles.EDGE),
    ),
    "a veteran's listing replaces a newcomer's": Mutant(
        Listings._review_targets,
        "not target.is_a_veterans",
        "False",
        with_patches(
            first_answers.test_a_booting_craft_prefers_the_listing_of_one_that_has_caught_up
        ),
    ),
    "a craft's own settling does not trickle": Mutant(
        Wants._settlings_last,
        "craft == self._members.me",
        "False",
        first_answers.test_a_craft_fetches_its_own_settling_before_those_of_all_others,
    ),
    "a name that is guessed is checked": Mutant(
        Broadcasting._on_records,
        "if not is_read:",
        "if False:",
        frames.test_a_craft_that_is_a_whole_turn_of_the_low_bits_behind_takes_no_wrong_step,
    ),
}
