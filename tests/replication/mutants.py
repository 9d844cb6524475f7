"""Each rule of the protocol, the edit that removes it, and the scenario that must then fail.

An edit replaces one piece of one function's source, in memory. If the piece is no longer there,
applying it fails, so this list cannot fall out of step with the code unnoticed.
"""

import inspect
import sys
import textwrap
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from replication import test_admission as admission
from replication import test_bad_disks as bad_disks
from replication import test_claims as claims
from replication import test_eras as eras
from replication import test_finishing as finishing
from replication import test_hand_over as hand_over
from replication import test_reads as reads
from replication import test_restores as restores
from replication import test_saves as saves
from replication import test_tangles as tangles
from replication import test_terms as terms
from replication import test_waits as waits

from wakemap.replication.members.members import Members
from wakemap.replication.members.peers import Peers
from wakemap.replication.saving.bequest import Bequeathing
from wakemap.replication.saving.claims import Claims
from wakemap.replication.saving.estate import Estate
from wakemap.replication.saving.finishing import Finishing
from wakemap.replication.saving.history import History
from wakemap.replication.saving.keeper import Keeper
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.lives import Lineage, may_follow
from wakemap.replication.saving.origin import Origin
from wakemap.replication.saving.placement import Placement, could_go_on, is_quorum
from wakemap.replication.saving.recovery import Recovery
from wakemap.replication.saving.roll import Roll
from wakemap.replication.saving.saves import Saves
from wakemap.replication.saving.settling import Settling
from wakemap.replication.saving.trial import Trial
from wakemap.replication.saving.writer import Writer
from wakemap.replication.spread.pull import Pulling
from wakemap.replication.spread.relay import Relay
from wakemap.replication.state.registers import Summary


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
        monkeypatch.setattr(self.function, "__code__", mutated.__code__)


def old_disk(sign):
    test = reads.test_a_disk_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart
    return partial(test, sign)


left_history = restores.test_nor_does_an_image_once_an_era_has_begun
other_restore = partial(restores.test_a_copy_from_after_another_restore_is_set_aside, "last", True)
forgotten_call = restores.test_folders_that_forgot_their_witnesses_last_roll_call_are_not_set_aside
replaced_craft = eras.test_craft_that_replace_retired_ones_beside_a_lost_disk_drop_no_history
lone_holder = partial(
    waits.test_a_saved_batch_is_counted_while_only_one_of_its_holders_runs, None, 2
)
unaware_witnesses = restores.test_witnesses_that_were_retired_unawares_do_not_get_new_batches_erased

MUTANTS = {
    "the origin fsyncs before it sends": Mutant(
        Writer._save,
        "self._io.when_durable(start)",
        "start()",
        saves.test_a_batch_lost_with_its_fsync_was_not_marked_as_seen,
    ),
    "a keeper fsyncs before it answers": Mutant(
        Keeper._reply,
        "self._io.when_durable(partial(self._peers.parcels.send, address, message))",
        "self._peers.parcels.send(address, message)",
        saves.test_a_save_waits_for_every_disk_that_it_counts,
    ),
    "a save needs two keepers": Mutant(
        Saves._publish, "< QUORUM", "< 1", saves.test_one_keeper_is_not_enough
    ),
    "a saved number is not folded again": Mutant(
        Writer._outcome_without_folding,
        "batch.number <= counted.batches",
        "batch.number < counted.batches",
        saves.test_a_repeated_call_is_folded_once,
    ),
    "a keeper finishes an unpublished save": Mutant(
        Keeper.tick,
        "waited_s > _TAIL_AFTER_S",
        "False",
        saves.test_a_saved_batch_outlives_its_origin_and_a_keeper,
    ),
    "a tail needs two keepers too": Mutant(
        Keeper._finish,
        "self._saves.start, held",
        "self._replica.offer, held",
        saves.test_a_keeper_does_not_publish_on_its_own_word,
    ),
    "a feed that was told absent has ended": Mutant(
        Writer._outcome_without_folding,
        "self._open_feeds.remove(batch.serial)",
        "pass",
        saves.test_an_absent_batch_stays_absent_when_its_stream_recovers,
    ),
    "an old feed is absent only after a later claim": Mutant(
        Origin._verdict,
        "published.since == feed.epoch",
        "False",
        saves.test_a_tail_that_only_the_origin_holds_is_not_called_absent,
    ),
    "feeds leave the table by rank, not by recency": Mutant(
        Summary.advanced,
        "min(table, key=_rank)",
        "table[0]",
        saves.test_a_feed_that_left_the_table_is_unknown_not_absent_after_a_lost_disk,
    ),
    "a feed's end is remembered only if no batch was missed": Mutant(
        History.note,
        "old and new.n == old.n + 1",
        "old",
        saves.test_a_feed_that_left_the_table_while_a_disk_missed_it_is_not_called_absent,
    ),
    "the search for a writer outlasts a call": Mutant(
        Origin._serve,
        "bool(wanted) and writer is None",
        "False",
        saves.test_a_sensor_that_asks_seldom_gets_a_feed_on_a_slow_link,
    ),
    "below a full table is unknown": Mutant(
        Summary.feed,
        "len(table) == FEED_TABLE_SIZE",
        "False",
        saves.test_a_feed_that_left_the_table_is_unknown_not_absent_after_a_lost_disk,
    ),
    "a boot claims a stream before it writes": Mutant(
        Origin._find_writer,
        "self._claims.begin(greatest)",
        "return self._open(old)",
        claims.test_a_restored_disk_does_not_reuse_numbers,
    ),
    "a claim needs every keeper": Mutant(
        Claims._advance,
        "self._unresigned(claim)",
        "u if len(u := self._unresigned(claim)) > 1 else {}",
        claims.test_a_claim_awaits_the_one_keeper_that_still_has_the_batch,
    ),
    "a claim adopts the greatest summary": Mutant(
        Claims._take,
        "if reply.has <= self._has(claim):",
        "claim.best = self._replica.summaries.get(claim.stream)\n        if True:",
        claims.test_a_claim_awaits_the_one_keeper_that_still_has_the_batch,
    ),
    "a resignation counts only for its own terms": Mutant(
        Claims._unresigned,
        "claim.resigned.get(keeper, -1) < term.epoch",
        "keeper not in claim.resigned",
        claims.test_a_late_resignation_does_not_count_for_a_later_term,
    ),
    "a keeper that has resigned takes nothing": Mutant(
        Keeper._is_new,
        "if epoch < (lowest := self._lowest_epoch(stream)):",
        "if False:",
        claims.test_a_promise_shuts_out_the_old_copy_even_after_the_keepers_restart,
    ),
    "a resignation is on disk": Mutant(
        Ledger.put_kept,
        "_Kept(lowest,",
        "_Kept(0,",
        claims.test_a_resignation_outlasts_a_restart,
    ),
    "epochs carry random bits": Mutant(
        Claims._bid,
        "self._io.random",
        "type(self._io.random)(0)",
        claims.test_two_copies_that_claim_at_once_get_different_epochs,
    ),
    "a craft votes only after catching up": Mutant(
        Recovery.__init__,
        "self.caught_up = False",
        "self.caught_up = origin._started = True",
        claims.test_keepers_that_lost_their_disks_vote_only_after_catching_up,
    ),
    "a keeper always acknowledges what it holds": Mutant(
        Keeper._is_new,
        "self._reply(address, wire.Kept(stream, epoch, n))",
        "pass",
        saves.test_lost_acknowledgements_are_repeated,
    ),
    "a keeper claims a retired craft's stream": Mutant(
        Keeper.tick,
        "waited_s > _INHERIT_AFTER_S",
        "False",
        claims.test_a_keeper_claims_a_retired_crafts_stream_for_a_tail_that_it_alone_holds,
    ),
    "two copies share streams before they make many": Mutant(
        Origin._find_writer,
        "contested and made_lately > 0",
        "False",
        claims.test_a_sensor_that_talks_to_two_copies_does_not_make_streams_without_end,
    ),
    "reads await an older release's tails": Mutant(
        Recovery._take_stock,
        "ledger.floors.get(own.key, own) is None",
        "False",
        reads.test_reads_await_a_tail_that_an_older_release_may_have_called_saved,
    ),
    "reads await the last stream's keepers": Mutant(
        Recovery._inquire,
        "self._unheard_keepers(), self._unheard_others()",
        "[], []",
        reads.test_an_old_disk_learns_from_its_keepers_what_nobody_has_published,
    ),
    "the floor is on disk before a writer says saved": Mutant(
        Writer._on_published,
        "self._io.when_durable(partial(self._on_saved, summary))",
        "self._on_saved(summary)",
        partial(reads.test_a_batch_is_called_saved_only_once_a_boot_would_count_it, 0.3),
    ),
    "a boot publishes its floors": Mutant(
        Origin.start,
        "self._replica.offer(floor)",
        "pass",
        terms.test_a_batch_that_was_saved_just_before_a_power_cut_is_counted_without_two_keepers,
    ),
    "an old disk holds a batch before it says saved": Mutant(
        Ledger.may_say_saved,
        "self._synced.get(stream, 0) >= n",
        "True",
        reads.test_an_old_disk_calls_a_batch_saved_only_once_it_holds_it,
    ),
    "a lost disk calls the roll": Mutant(
        Ledger.__init__,
        "Standing(in_doubt=True)",
        "Standing()",
        reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it,
    ),
    "only answers to this roll call count": Mutant(
        Roll._on_card,
        "(a.caller, a.nonce) == call",
        "a.caller == call[0]",
        reads.test_answers_to_an_earlier_roll_call_do_not_count,
    ),
    "a keeper is known to three older craft": Mutant(
        Members._first_unadmitted,
        "roster.founders or len(roster.names)",
        "len(roster.names)",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 0),
    ),
    "two sponsors are too few": Mutant(
        Members._first_unadmitted,
        "[-_SPONSORS]",
        "[-2]",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 1),
    ),
    "sponsors are admitted themselves": Mutant(
        Members._first_unadmitted,
        " if c < known]",
        "]",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 0),
    ),
    "a sponsor has the roster on disk": Mutant(
        Members.on_roster,
        'self._io.when_durable(partial(setattr, self, "_listed", len(self.roster.names)))',
        "self._listed = len(self.roster.names)",
        admission.test_a_roster_that_is_not_on_disk_admits_nobody,
    ),
    "a roll call awaits the roster that an answer tells of": Mutant(
        Roll._on_card,
        " or card.presence.listed > len(members.roster.names)",
        "",
        admission.test_a_roll_call_awaits_the_roster_that_an_answer_tells_of,
    ),
    "doubt is on disk": Mutant(
        Ledger.put_state,
        "msgpack.encode(state)",
        "msgpack.encode(Standing(state.card_epoch))",
        old_disk("token"),
    ),
    "a token shows an old disk": Mutant(
        Recovery.on_token, "self._doubt_once(stream)", "pass", old_disk("token")
    ),
    "a feed shows an old disk": Mutant(
        Recovery.on_feed, "own = self._ledger.own.get(feed.stream)", "return", old_disk("feed")
    ),
    "a card shows an old disk": Mutant(
        Recovery.on_own_card, "self._call_roll()", "pass", old_disk("card")
    ),
    "a summary shows an old disk": Mutant(
        Recovery.on_own_summary, "self._doubt(summary.key)", "pass", old_disk("summary")
    ),
    "a roll call outlasts a boot": Mutant(
        Recovery.__init__,
        " and ledger.state.call is None",
        "",
        terms.test_a_roll_call_ends_once_each_craft_has_been_up_once,
    ),
    "keepers out of reach are not awaited": Mutant(
        Recovery._unheard_keepers,
        "waited or enough",
        "enough",
        terms.test_a_craft_answers_within_3_s_with_all_its_keepers_off,
    ),
    "keepers resign when their craft is off": Mutant(
        Keeper._is_left,
        "self._members.silent_s(owner(stream))",
        "0",
        terms.test_a_craft_that_was_off_goes_on_with_its_stream_although_its_keepers_are_off,
    ),
    "a keeper resigns from what it has lost": Mutant(
        Keeper._resignations,
        "{*kept, *named}",
        "kept",
        terms.test_a_keeper_that_lost_its_disk_resigns_again,
    ),
    "keepers are awaited longer after a power cut": Mutant(
        Recovery.on_pulled,
        "extent == wire.Extent.ALL_OF_A_NEWCOMER",
        "False",
        reads.test_after_a_power_cut_an_old_disk_awaits_keepers_that_are_slow_to_boot,
    ),
    "a claim is not given up for lack of keepers": Mutant(
        Claims._bid,
        "claim.hopeless_at = self._io.now",
        "pass",
        terms.test_a_craft_that_long_had_one_neighbour_goes_on_with_its_stream,
    ),
    "a resignation acknowledges what it held": Mutant(
        Saves.on_resignation,
        "resignation.has[:2] == save.summary.version != EMPTY",
        "False",
        terms.test_keepers_out_of_each_others_reach_finish_a_tail,
    ),
    "a resignation outlasts its craft's retirement": Mutant(
        Keeper._lowest_epoch,
        "max([lowest, ",
        "max([lowest * (owner(stream) not in self._members.roster.retired), ",
        terms.test_a_retired_craft_and_a_keeper_that_forgot_its_resignation_lose_nothing,
    ),
    "only a term's own writer may vouch for it": Mutant(
        Claims._unresigned,
        "term.epoch != self._written.get(claim.stream)",
        "False",
        claims.test_a_restored_disk_does_not_reuse_numbers,
    ),
    "a writer needs no keeper to move on": Mutant(
        Claims._unresigned,
        "term.epoch != self._written.get(claim.stream)",
        "True",
        terms.test_a_batch_in_flight_is_saved_with_new_keepers,
    ),
    "feeds go on in a writer's next term": Mutant(
        Writer.move,
        "same_writer=True",
        "same_writer=False",
        terms.test_a_feed_goes_on_while_its_keepers_go_off_one_by_one,
    ),
    "a claim gets past the terms that voters tell of": Mutant(
        Claims._take,
        "if t.fits(claim.stream)",
        "if False",
        terms.test_an_old_disk_hears_of_a_later_term_from_the_voters,
    ),
    "bids are on disk": Mutant(
        Ledger.put_bids,
        "msgpack.encode(terms)",
        "msgpack.encode(())",
        terms.test_a_voter_remembers_bids_through_a_restart,
    ),
    "two quorums share two voters": Mutant(
        is_quorum,
        "votes_needed(len(term.voters))",
        "len(term.voters) // 2 + 1",
        terms.test_a_bare_majority_of_voters_is_too_few,
    ),
    "a claim yields to a later bid": Mutant(
        Claims._advance,
        "claim.bid and last >= claim.bid.term.epoch",
        "False",
        terms.test_a_claim_yields_to_a_later_bid,
    ),
    "questions go on cards": Mutant(
        Claims.tick,
        "self._members.pin(self, notes)",
        "pass",
        terms.test_keepers_that_are_out_of_reach_resign_and_vote_on_their_cards,
    ),
    "voters widen": Mutant(
        Placement.voters,
        "self._io.now - self._unsure_at > SILENT_AFTER_S + 1",
        "False",
        terms.test_a_stream_that_began_on_an_island_gets_the_fleet_as_voters,
    ),
    "another machine is awaited": Mutant(
        Placement.keepers,
        "not self._may_share_machine(present)",
        "False",
        partial(terms.test_no_quorum_lies_on_one_machine_while_another_is_in_reach, 0, 1.5),
    ),
    "a craft that was never heard may be elsewhere": Mutant(
        Placement._may_share_machine,
        "not members.unplaced()",
        "True",
        partial(terms.test_saves_await_a_machine_that_boots_a_minute_late, 6, False),
    ),
    "a keeper's own word places it": Mutant(
        Members.machine,
        " or said == self.my_machine",
        "",
        terms.test_a_card_of_an_earlier_boot_does_not_place_a_keeper_elsewhere,
    ),
    "reads await craft that gossip does not lead to": Mutant(
        Recovery._inquire,
        "self._unheard_others()",
        "[]",
        partial(reads.test_an_old_disk_asks_craft_in_reach_that_gossip_does_not_lead_to, 9),
    ),
    "a sensor that is ahead holds up reads": Mutant(
        Recovery.on_feed,
        "number > counted.batches + 1",
        "False",
        reads.test_a_sensor_that_is_rightly_ahead_of_the_disk_holds_up_reads,
    ),
    "a keeper settles": Mutant(
        Settling.tick,
        "if published and",
        "if published and not as_keeper and",
        terms.test_a_keeper_settles_for_an_origin_that_is_gone,
    ),
    "only its heir absorbs a stream": Mutant(
        Finishing._absorbing,
        "closed.heir in (summary.key, *dict(summary.absorbed.listed))",
        "closed.heir",
        finishing.test_two_copies_do_not_both_absorb_a_stream,
    ),
    "a stream is closed before it is absorbed": Mutant(
        Finishing._absorbing,
        "closed.heir in (summary.key, *dict(summary.absorbed.listed))",
        "closed.key < summary.key",
        finishing.test_a_stream_that_another_copy_still_writes_is_not_absorbed,
    ),
    "an heir's heir absorbs what that left": Mutant(
        Finishing._absorbing,
        ", *dict(summary.absorbed.listed)",
        ",",
        finishing.test_a_stream_whose_heir_never_absorbed_it_goes_to_the_next,
    ),
    "an heir takes the feeds over": Mutant(
        Summary.absorbing,
        "feeds=feeds, ",
        "",
        finishing.test_feeds_of_a_finished_stream_are_still_answered_truly,
    ),
    "a round is finished only by every card": Mutant(
        Finishing._before,
        "min(",
        "max(",
        finishing.test_a_round_is_not_finished_without_a_stream_that_only_an_island_knows,
    ),
    "only a craft's last open stream finishes rounds": Mutant(
        Finishing.absorb,
        " and own.keys() - fines.keys() == {summary.key}",
        "",
        finishing.test_a_round_is_not_finished_while_a_stream_of_it_is_open,
    ),
    "a card's fence is on disk": Mutant(
        Ledger.raise_fences,
        "msgpack.encode(self.fences)",
        "msgpack.encode({})",
        finishing.test_no_stream_appears_in_a_round_that_is_finished,
    ),
    "what is forgotten is on disk": Mutant(
        Ledger.__init__,
        "msgpack.decode(value, type=Absorbed)",
        "Absorbed()",
        finishing.test_craft_that_forgot_a_stream_let_no_old_copy_write_to_it,
    ),
    "a witness that has forgotten a stream shows an old disk": Mutant(
        Recovery.on_answer,
        "self._check_absorbed(answer.absorbed)",
        "pass",
        finishing.test_an_old_disk_believes_keepers_that_have_forgotten_its_stream,
    ),
    "an answer says what was forgotten": Mutant(
        Roll.answer,
        "ledger.absorbed[craft]",
        "ledger.absorbed[-1]",
        finishing.test_an_old_disk_believes_keepers_that_have_forgotten_its_stream,
    ),
    "a tombstone is on disk with its heir": Mutant(
        Ledger.forget,
        "had | absorbed != had",
        "False",
        finishing.test_an_heir_outlives_its_origin_its_keepers_and_every_checkpoint,
    ),
    "an empty stream is claimed only to be closed": Mutant(
        Origin._find_writer,
        "old.version > EMPTY and ",
        "",
        finishing.test_an_empty_stream_that_nobody_kept_never_takes_a_batch,
    ),
    "a settled stream stays quiet through an amendment": Mutant(
        Settling.tick,
        "not summary.n or",
        "not summary.n or self._replica.summaries.get(summary.key, summary).settled or",
        terms.test_a_stream_that_had_settled_does_not_wait_again_after_an_amendment,
    ),
    "an idle craft claims its stream to amend it": Mutant(
        Origin._claim_to_amend,
        "self._claims.begin(stream)",
        "pass",
        terms.test_a_craft_that_is_idle_since_its_boot_claims_its_stream_to_amend_it,
    ),
    "a retired craft hands over": Mutant(
        Bequeathing.tick,
        "self._seek(",
        "(",
        partial(hand_over.test_an_island_that_is_retired_hands_over_when_it_returns, None, False),
    ),
    "a retired craft hands over what its floor has": Mutant(
        Bequeathing.items,
        "self._replica.offer(floor)",
        "pass",
        hand_over.test_the_origin_alone_hands_over_after_a_power_cut,
    ),
    "a retired craft hands over fine bodies": Mutant(
        Bequeathing.items,
        "copy.settle() if copy.n else copy",
        "copy",
        hand_over.test_the_origin_alone_hands_over_after_a_power_cut,
    ),
    "every ledger has a stream whose holders are retired": Mutant(
        Estate.review,
        "summary != self._written.get(stream)",
        "False",
        partial(hand_over.test_a_stream_outlives_all_its_holders_and_every_checkpoint, True),
    ),
    "every ledger has a stream whose keepers are retired": Mutant(
        Estate._is_left,
        ", *summary.keepers)",
        ",)",
        partial(hand_over.test_a_stream_outlives_all_its_holders_and_every_checkpoint, False),
    ),
    "a longer history goes on in a keeper's term": Mutant(
        Estate._longest,
        "earlier.n > later.n",
        "False",
        partial(hand_over.test_a_hand_over_makes_up_for_the_lost_disk_of_a_keeper_that_stays, True),
    ),
    "a tail is handed over by two keepers": Mutant(
        Estate.take,
        "< QUORUM",
        "< 1",
        partial(hand_over.test_a_tail_counts_only_if_two_keepers_hand_it_over, 1),
    ),
    "a tail that is published after all settles it": Mutant(
        Bequeathing.items,
        "tail.settle()",
        "tail",
        hand_over.test_a_keeper_that_takes_a_published_batch_for_a_tail_still_settles_it,
    ),
    "retired keepers bar a term": Mutant(
        could_go_on,
        ">= QUORUM",
        "> 3",
        hand_over.test_a_keeper_publishes_its_tail_and_opens_no_term_before_an_island_returns,
    ),
    "so do keepers whose disks were replaced": Mutant(
        Claims.is_barred,
        "retired |= claim.may_lack",
        "pass",
        partial(
            hand_over.test_keepers_with_replaced_disks_call_nothing_absent_that_the_origin_may_hand_over,
            "has ended",
        ),
    ),
    "retired voters bar a term": Mutant(
        could_go_on,
        " or is_quorum(term, crafts)",
        "",
        hand_over.test_a_term_that_retired_voters_elected_hides_no_batch,
    ),
    "a barred claim publishes its best copy": Mutant(
        Claims._advance,
        "self._replica.offer(claim.best)",
        "pass",
        hand_over.test_an_origin_that_lost_its_disk_publishes_the_tail_of_its_one_keeper_that_stays,
    ),
    "a lost disk remembers whom its roll call skipped": Mutant(
        Roll._conclude,
        "unasked=self.unasked,",
        "",
        partial(hand_over.test_keepers_that_return_late_make_up_for_the_origins_lost_disk, "later"),
    ),
    "a retired keeper hands over a living craft's stream": Mutant(
        Bequeathing.items,
        "key in needed or ",
        "",
        partial(hand_over.test_keepers_that_are_retired_before_a_sunk_origin_lose_nothing, 2),
    ),
    "a tail is handed over only from the disk": Mutant(
        Bequeathing.items,
        "carried or self._on_disk",
        "True",
        hand_over.test_a_tail_that_is_not_on_a_keepers_disk_saves_no_batch,
    ),
    "an heir's card waits for its disk": Mutant(
        Estate.review,
        "self._io.when_durable(partial(self._show, frozenset(self._finished)))",
        "self._show(frozenset(self._finished))",
        hand_over.test_no_card_shows_a_hand_over_that_is_not_on_disk,
    ),
    "a retired sponsor still counts": Mutant(
        Members._first_unadmitted,
        "for c in cards",
        "for c in self.serving(cards)",
        admission.test_retiring_a_sponsor_takes_no_admission_back,
    ),
    "a new stream needs two keepers": Mutant(
        Saves._publish,
        " or summary.version == EMPTY",
        "",
        finishing.test_a_new_stream_takes_no_batch_before_two_keepers_hold_it,
    ),
    "a writer reads its keepers' cards": Mutant(
        Origin._resigned,
        "self._post.has_resigned(k, tip.key, tip.epoch)",
        "False",
        finishing.test_no_batch_is_folded_for_keepers_that_have_resigned,
    ),
    "a claim fetches the fine body": Mutant(
        Claims._has,
        "claim.best.worth",
        "(*claim.best.version, True)",
        terms.test_a_claim_fetches_the_fine_body,
    ),
    "an asker that is ahead is pulled from": Mutant(
        Pulling.tick,
        "self._overlay.invite(asker)",
        "pass",
        tangles.test_a_craft_that_is_only_pulled_by_its_neighbour_pulls_back,
    ),
    "a craft that pushes is checked": Mutant(
        Peers.pushed,
        "self.pushed_at[craft] = self._io.now",
        "pass",
        partial(tangles.test_gateways_that_met_by_radio_use_their_direct_link, tangles.EDGE),
    ),
    "an ask that has not moved stands": Mutant(
        Relay._review_asks,
        "item.shown[asker.bit]",
        "(-1, 0)",
        lambda: [*map(tangles.test_a_radio_that_was_twice_out_of_range_catches_up, range(5))],
    ),
    "a copy calls the roll": Mutant(
        Recovery.__init__,
        "copied or ",
        "",
        restores.test_a_copy_answers_no_read_without_the_batches_that_it_lacks,
    ),
    "a claim awaits the roll, or intact disks": Mutant(
        Claims._is_past,
        "not self._roll.is_open or ",
        "True or ",
        partial(restores.test_nothing_is_written_before_the_newest_copy_has_been_up, True, True),
    ),
    "intact disks will do for a claim": Mutant(
        Roll.trusted,
        "after and after < (stream, epoch)",
        "False",
        restores.test_a_lost_disk_ends_its_old_feed_while_a_craft_is_off,
    ),
    "disks that were replaced since a term began will not": Mutant(
        Roll.trusted,
        " and after < (stream, epoch)",
        "",
        waits.test_a_lost_disks_old_feed_awaits_all_if_its_keepers_lost_theirs_in_its_term,
    ),
    "a new stream awaits a craft that is not in doubt": Mutant(
        Roll.least_round,
        "self.is_open and ",
        "False and ",
        partial(restores.test_nothing_is_written_before_the_newest_copy_has_been_up, True, False),
    ),
    "an added craft is a witness only once it has asked one": Mutant(
        Roll.answer, " or self._is_new", "", restores.test_a_spare_that_has_never_run_is_no_witness
    ),
    "no claim ends below an answer": Mutant(
        Claims._is_newest,
        "self._has(claim)[:2] >= named and ",
        "",
        partial(restores.test_an_answer_that_comes_before_its_summary_is_heeded, False),
    ),
    "no claim ends for a stream that an answer calls absorbed": Mutant(
        Claims._is_newest,
        " and not self._roll.is_absorbed(claim.stream)",
        "",
        partial(restores.test_an_answer_that_comes_before_its_summary_is_heeded, True),
    ),
    "reads await what an answer names": Mutant(
        Recovery._take_stock,
        "named > version(s)",
        "False",
        partial(restores.test_an_answer_that_comes_before_its_summary_is_heeded, False),
    ),
    "an era begins when most were in doubt": Mutant(
        Roll._conclude, "doubting > max(len(answers) / 2, 1)", "False", left_history
    ),
    "a stream from before an era takes no batch": Mutant(
        Origin._may_go_on, " and round_of(summary.key) >= self._ledger.state.era", "", left_history
    ),
    "an era finishes its streams at once": Mutant(
        Finishing.absorb,
        "finished < state.era <=",
        "False and 0 <=",
        restores.test_an_era_does_not_wait_for_a_craft_that_is_off,
    ),
    "an era is finished only by the holder of all its batches": Mutant(
        Finishing.absorb,
        "other.first_round",
        "round_of(other.key)",
        eras.test_an_era_is_not_finished_while_another_stream_holds_its_old_batches,
    ),
    "a stream whose heir is in no copy is closed again": Mutant(
        Origin._has_heir,
        "may_exist or",
        "True or",
        eras.test_a_stream_whose_heir_is_in_no_copy_is_absorbed_once,
    ),
    "what a retired craft may bring to a restored fleet is not absent": Mutant(
        Origin.verdict,
        "said is ABSENT",
        "False",
        partial(eras.test_a_batch_that_a_retired_keeper_brings_beyond_a_cut_was_not_absent, False),
    ),
    "an heir takes nothing from before an era": Mutant(
        Estate.take,
        "craft in self._left_out(summary.key)",
        "False",
        partial(eras.test_a_retired_keeper_brings_nothing_of_the_history_that_was_left, True),
    ),
    "but for a stream that is barred": Mutant(
        Estate._may_be_theirs_alone,
        "could_go_on(t, self._left_out(stream))",
        "False",
        partial(eras.test_so_they_do_for_a_stream_that_only_they_know, 0, False),
    ),
    "a stream whose fine body is in no copy is claimed": Mutant(
        Origin._claim_coarse,
        "if is_coarse",
        "if False",
        eras.test_an_idle_stream_whose_fine_body_is_in_no_copy_is_settled,
    ),
    "nor one that has finished rounds which the fleet has not": Mutant(
        Estate._may_be_theirs_alone,
        "bool(fits)",
        "True",
        partial(
            eras.test_retired_keepers_bring_nothing_of_an_era_that_began_after_the_copies, 2, 2
        ),
    ),
    "an era awaits two retired craft": Mutant(
        Finishing.absorb,
        " or len(self._roll.unasked) >= QUORUM",
        "",
        partial(eras.test_so_they_do_for_a_stream_that_only_they_know, 25, False),
    ),
    "what only a barred claim has published is not called saved": Mutant(
        Origin._verdict,
        "if is_last and",
        "if False and",
        partial(hand_over.test_the_tail_of_a_barred_stream_is_not_called_saved, True),
    ),
    "it publishes no tail that only the origin has": Mutant(
        Claims._advance,
        "claim.kept >= claim.best.version",
        "True",
        partial(hand_over.test_the_tail_of_a_barred_stream_is_not_called_saved, False),
    ),
    "a lost disk leaves nobody out": Mutant(
        Roll._conclude, "state.is_copy and ", "", partial(replaced_craft, 2, False)
    ),
    "nor does a later copy of it": Mutant(
        Roll._conclude,
        " - state.unasked",
        "",
        partial(eras.test_a_lost_disk_takes_a_hand_over_whenever_the_folders_were_moved, "after"),
    ),
    "nothing is taken once the era is finished": Mutant(
        Estate._may_be_theirs_alone,
        "finished.before + 1",
        "0",
        partial(
            eras.test_retired_keepers_bring_nothing_of_an_era_that_began_after_the_copies, 2, 1
        ),
    ),
    "an empty disk is no heir until it knows the lives": Mutant(
        Estate._knows_no_lives,
        "self._ledger.state.in_doubt",
        "False",
        eras.test_nor_to_an_heir_with_an_empty_disk,
    ),
    "a boot renews no copy's allowance of streams": Mutant(
        Origin.start,
        "* 3",
        "* 0",
        restores.test_a_copy_with_many_open_streams_makes_no_other_straight_after_its_boot,
    ),
    "an era that knows of no round skips many": Mutant(
        Roll._conclude, "_UNHEARD_ERAS", "2", partial(replaced_craft, 1, True)
    ),
    "an era from nothing awaits the retired": Mutant(
        Finishing.absorb, " or self._roll.heeded", "", partial(replaced_craft, 2, False)
    ),
    "no round is finished before a skipped craft is shut out": Mutant(
        Roll.finishable,
        "self.unasked",
        "False",
        partial(
            hand_over.test_keepers_that_return_late_bring_a_stream_that_its_origin_has_forgotten,
            False,
        ),
    ),
    "fewer rounds are finished without a retired craft than a lost disk skips": Mutant(
        Roll.finishable,
        "min(before, last)",
        "before",
        restores.test_nor_do_they_after_more_partitions_than_a_lost_disk_skips_rounds,
    ),
    "a digest from before a hand-over finishes nothing": Mutant(
        Finishing.tick,
        "streams + shut_out",
        "streams",
        hand_over.test_an_origin_that_hears_of_their_shutting_out_first_awaits_their_heirs,
    ),
    "a call that a copy has forgotten proves nothing": Mutant(
        Trial._fits,
        "may_follow(own, fleets)",
        "own.follows(fleets)",
        partial(forgotten_call, 2),
    ),
    "a copy with more lives is set aside if they came of another": Mutant(
        may_follow,
        " and ended in (0, fleets.ended)",
        "",
        restores.test_so_is_one_that_has_had_more_lives_since,
    ),
    "a copy from a life that the fleet has left is set aside": Mutant(
        Trial._fits, "return may_follow(own, fleets)", "return True", other_restore
    ),
    "a copy asks a craft whose call may have ended": Mutant(
        Trial._fits,
        " and not fleets.is_open",
        "",
        restores.test_a_copy_asks_a_craft_whose_roll_call_may_have_ended,
    ),
    "a copy serves a call that is open": Mutant(
        Trial._fits,
        "None if own.follows(fleets) or own.count > fleets.count else False",
        "False",
        restores.test_a_moved_folder_gives_what_it_alone_has_to_a_roll_call_that_is_open,
    ),
    "a copy's checkpoint stays set aside": Mutant(
        Trial.usable, "self._left_out = state.aside", "pass", other_restore
    ),
    "calls are remembered on disk": Mutant(
        Ledger.put_memory,
        "msgpack.encode(memory)",
        "msgpack.encode(Memory(memory.sure))",
        restores.test_a_copy_asks_a_craft_whose_roll_call_may_have_ended,
    ),
    "a craft among copies settles on the latest of its lives": Mutant(
        Lineage._settle,
        "[running, *later]",
        "[running]",
        partial(restores.test_of_copies_from_two_restores_only_one_history_is_used, 3),
    ),
    "a stream that is made in doubt skips rounds": Mutant(
        Roll.skip_rounds,
        "_UNHEARD_ROUNDS",
        "0",
        partial(unaware_witnesses, False),
    ),
    "a claim in doubt awaits most craft": Mutant(
        Roll.trusted,
        "2 * len(heard) <= len(self._members.others)",
        "False",
        partial(restores.test_voters_that_were_retired_unawares_do_not_fork_a_stream, 2),
    ),
    "a batch with two keepers is announced before it is called saved": Mutant(
        Saves._publish, "not self._outlasts_two(save)", "False", lone_holder
    ),
    "an announcement is on disk": Mutant(
        Ledger.put_published, "msgpack.encode(held.version)", 'b""', lone_holder
    ),
    "a life whose call was never heard is disputed": Mutant(
        Lineage.on_card,
        "self.is_sure and not life.follows(shown)",
        "False",
        restores.test_a_craft_that_the_copies_did_not_list_is_no_witness_against_their_history,
    ),
    "one unwritten reply at most": Mutant(
        Claims._takes_its_word,
        "claim.unwritten is None and ",
        "",
        partial(bad_disks.test_the_word_of_a_full_disk_is_not_taken_beside_another_bad_one, "full"),
    ),
    "no unwritten reply for a disk in doubt": Mutant(
        Claims._takes_its_word,
        " or self._ledger.state.in_doubt",
        "",
        partial(
            bad_disks.test_the_word_of_a_full_disk_is_not_taken_beside_another_bad_one, "origin"
        ),
    ),
    "an unwritten resignation keeps nothing": Mutant(
        Saves.on_resignation,
        "resignation.written and ",
        "",
        bad_disks.test_what_a_full_disk_holds_only_in_memory_saves_nothing,
    ),
    "a hopeless bid names no new keepers": Mutant(
        Claims._bid,
        " or not self._may_bid(claim, keepers)",
        "",
        waits.test_the_keepers_of_a_bid_that_could_not_win_are_not_awaited,
    ),
    "what may be handed over is not absent": Mutant(
        Claims._advance,
        "if self.is_barred(claim.stream):",
        "if False:",
        waits.test_a_batch_that_retired_craft_may_still_hand_over_stays_pending,
    ),
}
