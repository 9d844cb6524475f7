"""Each rule of the protocol, a change that removes it, and the scenario that must then fail.

A rule lives in one function or constant of `wakemap.replication`, and `removals` has ways to take
its place. A scenario is a test of this folder, with its arguments.
"""

from collections.abc import Callable
from dataclasses import replace
from inspect import signature
from math import inf
from pkgutil import resolve_name
from random import Random
from typing import NamedTuple

from replication.removals import (
    always,
    as_one_batch,
    before_the_disk,
    by_count,
    by_its_card,
    by_round,
    by_silence,
    by_tips_alone,
    from_any_item,
    on_taking,
    only_as_origin,
    only_own_calls,
    only_published,
    returning,
    unmarked,
    value,
    with_method,
    without_ends,
    without_guests,
    without_heads,
    without_items,
    without_lost_pages,
    without_tails,
)
from replication.script import all_in_range
from replication.test_migrate import STORMS
from replication.test_tangles import EDGE

from wakemap.replication.saving.bequest import LAST
from wakemap.replication.state.pages import is_page


class Mutant(NamedTuple):
    target: str
    removal: Callable
    scenario: str
    runs: list[tuple]
    options: dict

    def apply(self, monkeypatch):
        target = f"wakemap.replication.{self.target}"
        monkeypatch.setattr(target, self.removal(resolve_name(target)))

    def run(self, monkeypatch):
        test = resolve_name(f"replication.test_{self.scenario}")
        fixtures = (
            {"monkeypatch": monkeypatch} if "monkeypatch" in signature(test).parameters else {}
        )
        for args in self.runs:
            test(*args, **self.options, **fixtures)


MUTANTS = {}


def rule(name, target, removal, scenario, *args, each=(), **options):
    """With `each`, the scenario runs once for each of those arguments."""
    MUTANTS[name] = Mutant(target, removal, scenario, [(its,) for its in each] or [args], options)


# fmt: off
rule("a boot has a random name", "saving.origin.new_stream",
     lambda new: lambda craft, above, _: new(craft, above, Random(0)),
     "restores.test_a_copy_from_a_history_that_the_fleet_has_left_brings_it_back", whose="origin",
     batches=1, as_images=False)
rule("a boot goes on from its disk's head", "saving.writer.Writer._exact", always(None),
     "links.test_a_reboot_leaves_nothing_to_mend")
rule("a call that a head has is not folded", "saving.writer.Writer._find", only_own_calls,
     "tails.test_so_is_one_that_a_restarted_origin_calls_saved", moment=1)
rule("a call that may be in a missing page is not folded", "saving.writer.Writer._doubt",
     always(None),
     "pages.test_a_call_that_only_a_lost_page_could_tell_is_unknown_and_never_counted")
rule("guests are added up in blocks", "saving.guests.BLOCK", value(1 << 40),
     "links.test_a_fork_of_more_guests_than_a_disk_keeps_pieces_is_mended", "origin")
rule("a guest has a piece of its own", "saving.writer.Writer._is_next", always(True),
     "tails.test_a_repeat_counts_once_although_the_origin_and_a_keeper_have_forgotten_it",
     disk="empty", moment=3)
rule("nothing is folded onto a tail", "saving.saves.Saves.holds_up", always(False),
     "saves.test_32_calls_that_come_in_any_order_take_about_one_round_trip", in_range=None)
rule("a shared step is read with its number of batches", "state.registers.Codec._after_batch",
     as_one_batch,
     "saves.test_32_calls_that_come_in_any_order_take_about_one_round_trip", in_range=all_in_range)
rule("a save takes three disks", "saving.placement.QUORUM", value(1),
     "saves.test_a_save_waits_for_every_disk_that_it_counts")
rule("the origin's disk comes first", "saving.saves.Saves.start", before_the_disk,
     "saves.test_a_batch_lost_with_its_fsync_was_not_marked_as_seen")
rule("a keeper's disk comes before its word", "saving.keeper.Keeper.on_save", before_the_disk,
     "saves.test_a_save_waits_for_every_disk_that_it_counts")
rule("saved is said once a boot would count it", "saving.ledger.Ledger.put_published",
     before_the_disk,
     "reads.test_a_batch_is_called_saved_only_once_a_boot_would_count_it", fsync_s=0.3)
rule("keepers have the boot's piece", "saving.keeper.Keeper.take",
     on_taking(lambda held, pieces: (replace(held, piece=b"", base=None, advances=()), pieces)),
     "links.test_a_head_is_not_taken_from_a_craft_that_has_lost_its_pages")
rule("keepers have the guests' pieces", "saving.keeper.Keeper.take", on_taking(without_guests),
     "links.test_a_fork_of_more_guests_than_a_disk_keeps_pieces_is_mended", "another")
rule("a keeper has all the pages", "saving.keeper.Keeper._has_pages", always(True),
     "pages.test_a_keeper_acknowledges_no_save_before_it_has_the_pages")
rule("and hands them over", "saving.bequest.Bequeathing._own_items", without_items(is_page),
     "pages.test_a_retired_craft_hands_over_the_pages_of_a_head_that_it_has_only_heard_of", None)
rule("a piece outlives its head", "saving.ledger.Ledger.release",
     lambda release: lambda self, stream, *_, **__: release(self, stream, False),
     "links.test_the_pieces_of_earlier_boots_are_handed_over")
rule("a keeper finishes a tail", "saving.keeper.Keeper._wait_s", value(inf),
     "tails.test_a_batch_is_counted_and_settled_while_only_one_keeper_runs", holder=1, moment=3,
     in_range=None)
rule("a boot finishes the tails on its disk", "saving.keeper.Keeper.start", always(None),
     "tails.test_the_origin_finishes_its_save_among_strangers", moment=1, in_range=None)
rule("a lone neighbour relays", "saving.saves.Saves.hurry", always(None),
     "saves.test_craft_in_a_line_save_through_their_one_neighbour", then="nothing",
     in_range=all_in_range)
rule("a keeper lets go only once its disk has more", "saving.keeper.Keeper.tick",
     lambda tick: lambda self: (setattr(self, "_passed", (-1, self._passed[1])), tick(self)),
     "links.test_a_keeper_that_has_only_heard_of_a_later_head_still_has_its_own_after_a_crash")
rule("three disks are not on one machine", "saving.placement.Placement.are_enough",
     lambda _: lambda self, holders, origin: len(holders) > 2,
     "saves.test_no_batch_is_saved_on_one_machine_while_another_is_in_reach", fsync_s=0.002, seed=0)
rule("a craft that was never heard may be elsewhere", "members.members.Members.unplaced",
     always(frozenset()),
     "saves.test_no_batch_is_saved_on_one_machine_while_another_is_in_reach", fsync_s=0.002, seed=0)
rule("that holds after a first save too", "saving.placement.Placement._first_spared",
     lambda first: lambda self, origin: 1 if origin in self._replica.head_keys else inf,
     "saves.test_a_craft_that_has_saved_still_awaits_a_machine_whose_cards_it_lacks")
rule("a head is dropped only for one that contains it", "state.heads.contains", by_round,
     "restores.test_a_fork_is_mended_although_its_craft_is_gone")
rule("a head is taken only with its pages", "state.replica.Replica._page_for", always(None),
     "pages.test_no_disk_is_left_with_a_head_whose_pages_had_not_come")
rule("a page that two heads share is not needed", "state.heads.contains", by_tips_alone,
     "links.test_rival_mends_become_one_although_a_page_that_both_have_is_lost")
rule("a fine body that a tail has is not wanted", "saving.fetching.Fetching._due_for_mends",
     with_method("_has", False),
     "giving_up.test_a_craft_whose_save_is_slow_does_not_take_its_last_fine_body_for_lacking")
rule("a repeat is counted once", "state.heads.union", unmarked,
     "links.test_any_heads_are_compared_and_counted_as_their_sets_of_calls_are", seed=0, window=20)
rule("only sums that share no call are added", "state.links.Calls.overlaps", always(False),
     "restores.test_a_fork_is_mended_although_its_craft_is_gone")
rule("a token is checked by names", "state.replica.Replica.shows", by_count,
     "reads.test_the_one_exception_loses_nothing_and_fools_no_token")
rule("heads are mended", "saving.mending.Mending.try_for", always(None),
     "restores.test_a_fork_is_mended_although_its_craft_is_gone")
rule("another craft mends for one that is gone", "saving.mending.Mending._is_its_turn",
     lambda _: lambda self, craft: craft == self._members.me,
     "restores.test_a_fork_is_mended_although_its_craft_is_gone")
rule("a mend makes the whole", "saving.mending.Mending._add_piece",
     lambda add: lambda self, total, name: (add(self, total, name), total.lacking.clear()),
     "links.test_a_head_is_not_taken_from_a_craft_that_has_lost_its_pages")
rule("a boot's last head is kept", "saving.ledger.Ledger.pieces_of", without_heads,
     "links.test_a_boot_that_goes_on_after_a_mend_has_taken_its_first_batches_is_mended_again")
rule("a mend opens pages", "saving.mending._MOST_LINKS", value(0),
     "links.test_a_copy_that_goes_on_after_a_mend_is_added_to_boots_in_a_page", flights=2)
rule("a coarse head is mended alone", "saving.mending.Mending._mend",
     lambda mend: lambda *args: mend(*args) or True,
     "links.test_a_head_whose_fine_body_is_lost_settles_in_a_fork_that_cannot_be_mended")
rule("a lasting fork finishes rounds", "saving.writer.Writer._beside",
     lambda beside: lambda *args: None if beside(*args) else beside(*args),
     "links.test_a_fork_that_cannot_be_mended_leaves_version_bounded")
rule("a head that is left out holds no call", "state.replica.Replica.is_left_out", always(False),
     "links.test_a_call_that_only_a_head_beyond_comparing_holds_does_not_stay_pending")
rule("the pieces of the latest saves stay", "state.cold.Cold.trim",
     lambda trim: lambda self, latest: trim(self, ()),
     "links.test_a_disk_with_no_room_for_pieces_keeps_those_of_its_latest_saves")
rule("a piece is awaited until all craft are heard", "members.members.Members.was_joined",
     always(True),
     "pieces.test_after_a_rollback_that_leaves_no_trace_every_guest_stays_single")
rule("a fine body that has gone on is not lacked", "saving.fetching.Fetching._went_on",
     always(False),
     "giving_up.test_a_keeper_does_not_lack_a_fine_body_that_has_gone_on_into_a_later_head")
rule("a mend's pages go ahead of it", "saving.saves.Saves._ahead", always(()),
     "pieces.test_a_mend_is_saved_although_its_pages_exceed_the_longest_message", None)
rule("all pieces stay during a roll call", "saving.retention.Retention._calling_the_roll",
     always([]),
     "pieces.test_any_number_of_repeats_leave_no_row_off_the_map", "lost")
rule("and until all are heard after a retirement", "saving.retention.Retention._unaccounted",
     returning([]),
     "pieces.test_any_number_of_repeats_leave_no_row_off_the_map", "stolen")
rule("and beside a fork", "saving.retention.Retention._unsure",
     lambda _: lambda self: [*self._unaccounted(), *self._members.yet_to_hand_over],
     "links.test_a_disk_keeps_more_pieces_while_it_knows_of_a_fork")
rule("a lost page stays wanted", "saving.fetching.Fetching._review_wants", without_lost_pages,
     "links.test_a_head_that_is_left_out_is_counted_once_an_old_disk_brings_its_lost_page_back")
rule("a feed that format 5 had ended takes no call", "state.heads.find", without_ends,
     "migrate.test_an_upgrade_loses_and_doubles_nothing", each=STORMS)
rule("a retired craft's feed takes one window", "saving.writer.Writer._has_outstayed",
     always(False),
     "hand_over.test_a_retired_craft_s_feed_takes_one_window_of_new_numbers_and_any_repeat")
rule("a feed shows a disk to be old", "saving.recovery.Recovery.on_call", always(None),
     "reads.test_an_image_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart",
     sign="feed")
rule("a sensor that is ahead holds up reads", "saving.recovery.Recovery._lacks", always(False),
     "reads.test_a_sensor_that_is_rightly_ahead_of_an_image_holds_up_reads")
rule("keepers get time after a power cut", "saving.recovery._BOOTING_S", value(0),
     "reads.test_after_a_power_cut_an_image_awaits_keepers_that_are_slow_to_boot", None)
rule("a mend waits for fine bodies", "saving.mending.Mending._is_usable", always(True),
     "links.test_a_mend_waits_for_the_fine_body_of_keepers_that_are_off")
rule("a lost fine body is given up", "saving.fetching.Fetching.is_lost", always(False),
     "restores.test_a_fleet_saves_after_a_restore_while_the_newest_copy_is_off", empty=False,
     in_range=None)
rule("a page is lost only by answers", "saving.fetching.Fetching.is_lost", by_silence,
     "giving_up.test_a_page_is_not_lost_while_craft_that_have_it_are_heard_but_cannot_hear")
rule("so is a fine body", "saving.fetching.Fetching.is_lost", by_silence,
     "giving_up.test_a_mend_waits_for_the_fine_body_of_keepers_that_are_heard_but_cannot_publish",
     disk="lost")
rule("a fine body may yet be handed over", "saving.fetching.Fetching._awaits_a_hand_over",
     always(False),
     "giving_up.test_a_mend_waits_for_the_fine_body_of_keepers_that_have_yet_to_hand_over")
rule("no card lacks what its craft has just got", "saving.fetching.Fetching._is_review_due",
     lambda _: lambda self: self._io.now >= self._review_at,
     "giving_up.test_an_heir_s_last_card_does_not_lack_the_fine_body_that_it_has_inherited",
     each=range(4))
rule("a fine body that is wanted is settled", "saving.settling.Settling._is_wanted", always(False),
     "giving_up.test_on_radios_a_lost_disk_has_its_head_settled_without_an_order")
rule("a mender has the heads before their pieces", "saving.fetching.Fetching._due_for_mends",
     lambda _: lambda self: sorted(self.for_mends),
     "giving_up.test_a_batch_whose_piece_a_mender_has_fetched_is_counted_after_all_other_disks_are_lost")
rule("no tail is left to an origin that calls the roll", "saving.saves.Saves._may_lack_its_tail",
     always(False),
     "giving_up.test_on_a_busy_channel_keepers_leave_no_tail_to_an_origin_that_has_forgotten_it")
rule("reads await a fork that finished rounds rest on", "state.links.Chain.beside", value([]),
     "giving_up.test_no_read_says_that_rounds_are_finished_without_the_fork_that_has_some")
rule("an heir takes items only in their order", "saving.estate.Estate.on_bequest", from_any_item,
     "hand_over.test_an_heir_that_loses_its_disk_just_before_the_end_gets_all_again", in_range=None,
     as_image=False)
rule("an heir's disk has the heads that it was spared", "saving.estate.Estate._may_take",
     always(True),
     "hand_over.test_an_heir_writes_down_the_heads_that_it_had_only_heard_of")
rule("it has them before their pieces", "saving.estate.Estate._may_take",
     lambda may: lambda self, bequest: bequest.data != LAST or may(self, bequest),
     "hand_over.test_an_heir_stores_no_piece_of_a_head_that_it_has_only_heard_of")
rule("each bequest is confirmed by itself", "saving.estate.Estate._is_finished",
     lambda _: lambda self, key: key[0] in dict(self._finished),
     "hand_over.test_a_second_bequest_of_a_craft_is_confirmed_only_by_the_heir_s_disk_too",
     in_range=all_in_range, is_written=True)
rule("inherited pieces stay, also through a boot", "state.cold.Cold.write_inherited", always(None),
     "hand_over.test_heirs_have_room_for_the_pieces_of_a_bequest_beside_their_own")
rule("a card is stored without its pieces", "state.registers.Card.stored",
     lambda _: lambda self: self,
     "giving_up.test_no_disk_is_left_with_a_piece_whose_card_came_before_its_head")
rule("pieces are fetched", "saving.ledger.Ledger.piece",
     lambda piece: lambda self, name: piece(self, name) if is_page(name) else None,
     "links.test_a_head_is_not_taken_from_a_craft_that_has_lost_its_pages")
rule("a disk in doubt skips rounds", "saving.origin._UNHEARD_ROUNDS", value(0),
     "links.test_a_disk_in_doubt_finishes_no_round_and_writes_in_none_that_is_finished")
rule("rounds are finished only by a writer that is sure", "saving.writer.Writer._beside",
     always(()),
     "links.test_a_disk_in_doubt_finishes_no_round_and_writes_in_none_that_is_finished")
rule("a bad disk calls the roll", "saving.roll.Roll.call", always(None),
     "reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it")
rule("a head shows a disk to be old", "saving.recovery.Recovery.on_own_tips", always(None),
     "reads.test_after_a_power_cut_an_image_fools_no_token_while_its_keepers_are_slow_to_boot")
rule("a card shows a disk to be old", "saving.recovery.Recovery.on_own_card", always(None),
     "reads.test_an_image_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart",
     sign="boots")
rule("a token shows a disk to be old", "saving.recovery.Recovery.on_token", always(None),
     "reads.test_after_a_power_cut_an_image_fools_no_token_while_its_keepers_are_slow_to_boot")
rule("witnesses are heard", "saving.recovery.Recovery.on_answer",
     lambda _: lambda self, craft, answer: self._testified.add(craft),
     "reads.test_an_image_asks_craft_in_reach_that_gossip_does_not_lead_to", size=9)
rule("running copies call no new roll", "saving.roll.Roll.tick",
     lambda tick: lambda self, _: tick(self, False),
     "copies.test_two_running_copies_do_not_keep_all_other_cards_changing", None)
rule("nor do they fetch pieces", "saving.fetching.Fetching.tick",
     lambda tick: lambda self, _: tick(self, False),
     "copies.test_two_running_copies_leave_it_to_others_to_fetch_the_pieces_of_a_mend")
rule("the caller answers too", "saving.roll.Roll._is_heard",
     lambda heard: lambda self, craft: craft == self._members.me or heard(self, craft),
     "reads.test_a_restored_craft_awaits_a_saved_batch_that_only_its_own_copy_has_unpublished")
rule("an answer names tails", "saving.roll.Roll.answer", only_published,
     "links.test_a_lost_disk_awaits_a_saved_batch_that_its_keepers_have_yet_to_publish_again")
rule("a roll call awaits silent craft", "saving.roll.Roll._is_heard",
     lambda heard: lambda self, craft: self._members.is_silent(craft) or heard(self, craft),
     "reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it")
rule("a roll call awaits a hand-over", "members.members.Members.yet_to_hand_over",
     value(frozenset()),
     "bad_disks.test_a_lost_disk_awaits_a_batch_that_only_retired_craft_hold", 0)
rule("an heir answers anew", "saving.roll.Roll.answer_anew", always(None),
     "bad_disks.test_it_also_awaits_one_that_their_heirs_have_yet_to_publish")
rule("a caller's card is written", "saving.roll.Roll.restore", always(None),
     "bad_disks.test_craft_that_lose_power_just_after_a_roll_call_still_know_its_round")
rule("a shelf is known by its stamp", "state.shelf.Shelving.is_intact", value(True),
     "pages.test_a_shelf_that_is_lost_under_a_running_craft_is_filled_again")
rule("reads are withheld for a head that is left out", "state.replica.Replica._leave_out",
     lambda leave: lambda self, *args: (leave(self, *args), self.owed.clear()),
     "pages.test_every_craft_says_that_it_leaves_out_a_history_which_a_lost_page_hides")
rule("a lost page is given up", "state.pages.Pages.give_up", always(None),
     "pages.test_a_fleet_that_has_lost_every_page_counts_all_and_goes_on")
rule("a retired craft hands over", "saving.bequest.Bequeathing.tick", always(None),
     "hand_over.test_an_island_that_is_retired_hands_over_when_it_returns", apart_s=20,
     restart=False, in_range=None)
rule("it hands over its pieces", "saving.bequest.Bequeathing._own_items",
     without_items(lambda name: not is_page(name)),
     "links.test_the_pieces_of_earlier_boots_are_handed_over")
rule("it hands over its tails", "saving.bequest.Bequeathing._own_items", without_tails,
     "hand_over.test_craft_that_are_retired_in_the_middle_of_a_save_lose_nothing",
     returning="origin", moment=1)
rule("a keeper settles", "saving.settling.Settling._is_due", only_as_origin,
     "tails.test_a_batch_is_counted_and_settled_while_only_one_keeper_runs", holder=1, moment=3,
     in_range=None)
rule("a keeper is known to three older craft", "members.members.Members._first_unadmitted",
     lambda _: lambda self, first: max(first, len(self.roster.names)),
     "admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await", 0)
rule("two sponsors are too few", "members.members.Members._vouched_by",
     lambda _: lambda self, its: sorted([0, 0, *(self.cards[c].presence.listed for c in its)])[-2],
     "admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await", 1)
rule("sponsors are admitted themselves", "members.members.Members._vouched_by",
     lambda vouched: lambda self, _: vouched(self, self.cards),
     "admission.test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await", 0)
rule("a sponsor has the roster on disk", "members.members.Members.on_roster", before_the_disk,
     "admission.test_a_roster_that_is_not_on_disk_admits_nobody")
rule("a retired sponsor still counts", "members.members.Members._vouched_by",
     lambda vouched: lambda self, sponsors: vouched(self, self.serving(sponsors)),
     "admission.test_retiring_a_sponsor_takes_no_admission_back")
rule("a keeper's own word places it", "members.members.Members.machine", by_its_card,
     "links.test_craft_that_have_moved_onto_one_machine_are_not_taken_to_be_where_their_cards_say")
rule("an asker that is ahead is pulled from", "spread.bridges.Bridges.on_shown", always(None),
     "tangles.test_a_craft_that_is_only_pulled_by_its_neighbour_pulls_back")
rule("former addresses are tried", "members.peers.Peers.locate",
     lambda locate: lambda self, *args: (locate(self, *args), self.former.clear()),
     "copies.test_craft_find_each_other_again_after_copies_have_taken_all_their_cards_elsewhere")
rule("a craft that pushes is checked", "members.peers.Peers.pushed", always(None),
     "tangles.test_gateways_that_met_by_radio_use_their_direct_link", EDGE)
rule("a veteran's listing replaces a newcomer's", "spread.listings.Listings._review_targets",
     with_method("_may_list", []),
     "first_answers.test_a_booting_craft_prefers_the_listing_of_one_that_has_caught_up")
rule("a craft's own settling does not trickle", "spread.wants.Wants._is_awaited",
     lambda _: lambda self, craft: len(self._replica.heads(craft)) > 1,
     "first_answers.test_a_craft_fetches_its_own_settling_before_those_of_all_others")
rule("a name that is guessed is checked", "spread.records.read_brief",
     lambda read: lambda *args: (read(*args)[0], True),
     "frames.test_a_craft_that_is_a_whole_turn_of_the_low_bits_behind_takes_no_wrong_step")
