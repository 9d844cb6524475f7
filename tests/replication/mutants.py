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
from replication import test_claims as claims
from replication import test_reads as reads
from replication import test_saves as saves

from wakemap.replication.members.members import Members
from wakemap.replication.saving.claims import Claims
from wakemap.replication.saving.keeper import Keeper
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.origin import Origin
from wakemap.replication.saving.recovery import Recovery
from wakemap.replication.saving.saves import Saves
from wakemap.replication.saving.writer import Writer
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


def stalled_tail(restarted):
    return partial(reads.test_a_stalled_tail_is_awaited_again_once_it_is_called_saved, restarted)


MUTANTS = {
    "the origin fsyncs before it sends": Mutant(
        Writer._fold,
        "self._io.when_durable(partial(self._saves.start, summary, [*self._advances], done))",
        "self._saves.start(summary, [*self._advances], done)",
        saves.test_a_save_waits_for_every_disk_that_it_counts,
    ),
    "a keeper fsyncs before it answers": Mutant(
        Keeper._reply,
        "self._io.when_durable(partial(self._peers.parcels.send, address, message))",
        "self._peers.parcels.send(address, message)",
        saves.test_a_save_waits_for_every_disk_that_it_counts,
    ),
    "a save needs two keepers": Mutant(
        Saves._finish,
        "len(kept_by) < QUORUM or len(kept_by & {*keepers}) < min(QUORUM, len(keepers))",
        "not kept_by",
        saves.test_one_keeper_is_not_enough,
    ),
    "others stand in for retired keepers": Mutant(
        Saves._finish,
        "len(kept_by) < QUORUM or ",
        "",
        saves.test_others_stand_in_for_keepers_that_are_retired_under_a_pending_batch,
    ),
    "a saved number is not folded again": Mutant(
        Writer._outcome_without_folding,
        "batch.number <= feed.batches",
        "batch.number < feed.batches",
        saves.test_a_repeated_call_is_folded_once,
    ),
    "a keeper finishes an unpublished save": Mutant(
        Keeper.tick,
        "self._io.now - since > patience_s",
        "False",
        saves.test_a_saved_batch_outlives_its_origin_and_a_keeper,
    ),
    "a tail needs two keepers too": Mutant(
        Keeper.tick,
        "partial(self._saves.start, summary)",
        "partial(self._replica.offer, summary)",
        saves.test_a_keeper_does_not_publish_on_its_own_word,
    ),
    "a feed that was told absent has ended": Mutant(
        Writer._outcome_without_folding,
        "feed.ended = True",
        "return ABSENT",
        saves.test_an_absent_batch_stays_absent_when_its_stream_recovers,
    ),
    "an old feed is absent only after a later claim": Mutant(
        Origin._verdict,
        "ABSENT if published.epoch > feed.epoch else None",
        "ABSENT",
        saves.test_a_tail_that_only_the_origin_holds_is_not_called_absent,
    ),
    "feeds leave the table by rank, not by recency": Mutant(
        Summary.advanced,
        "min(table, key=_rank)",
        "table[0]",
        saves.test_a_feed_that_left_the_table_is_unknown_not_absent,
    ),
    "below a full table is unknown": Mutant(
        Summary.feed,
        "len(table) == FEED_TABLE_SIZE",
        "False",
        saves.test_a_feed_that_left_the_table_is_unknown_not_absent,
    ),
    "a boot claims a stream before it writes": Mutant(
        Origin._find_writer,
        "self.claims.attempt(summary.key)",
        "return self._writers.setdefault(summary.key, self._new_writer(summary))",
        claims.test_a_restored_disk_does_not_reuse_numbers,
    ),
    "a claim needs every keeper": Mutant(
        Claims._advance,
        "if not missing:",
        "if len(missing) <= 1:",
        claims.test_a_claim_awaits_the_one_keeper_that_still_has_the_batch,
    ),
    "a claim adopts the greatest summary": Mutant(
        Claims._adopt,
        "max(claim.best, own, key=lambda s: s.worth)",
        "own",
        claims.test_a_claim_awaits_the_one_keeper_that_still_has_the_batch,
    ),
    "a promise counts only for its own claim": Mutant(
        Claims.on_promise,
        " or claim.epoch != promise.claimed",
        "",
        claims.test_a_late_promise_does_not_count_for_a_later_claim,
    ),
    "a keeper refuses epochs below its promise": Mutant(
        Keeper._is_new,
        "if epoch < self._lowest_epoch(stream):",
        "if False:",
        claims.test_a_promise_shuts_out_the_old_copy_even_after_the_keepers_restart,
    ),
    "a promise is on disk": Mutant(
        Ledger.put_kept,
        "encode((promised,",
        "encode((0,",
        claims.test_a_promise_shuts_out_the_old_copy_even_after_the_keepers_restart,
    ),
    "epochs carry random bits": Mutant(
        Claims._begin,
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
        "held.version == (epoch, n):",
        "held.version == (epoch, n) and epoch >= self._lowest_epoch(stream):",
        claims.test_an_abandoned_claim_does_not_block_a_tail_that_two_keepers_hold,
    ),
    "a retired craft's claim lapses": Mutant(
        Keeper._lowest_epoch,
        "owner(stream) in self._members.roster.retired",
        "False",
        claims.test_a_retired_crafts_claim_does_not_block_a_tail_that_one_keeper_holds,
    ),
    "a refused claim starts again": Mutant(
        Origin.on_fenced,
        "fenced.stream in self.claims:",
        "fenced.stream in self.claims and fenced.epoch > own.epoch:",
        claims.test_a_claim_that_gossip_overtakes_starts_again,
    ),
    "two copies share streams before they make many": Mutant(
        Origin._find_writer,
        "bool(contested)",
        "False",
        claims.test_a_sensor_that_talks_to_two_copies_does_not_make_streams_without_end,
    ),
    "reads await own tails": Mutant(
        Recovery.waiting_for,
        "for stream in self._needed",
        "for stream in ()",
        reads.test_reads_await_a_tail_that_may_have_been_called_saved,
    ),
    "reads await the last stream's keepers": Mutant(
        Recovery._unheard_keepers,
        "heard >= 2",
        "True",
        reads.test_an_old_disk_learns_from_its_keepers_what_nobody_has_published,
    ),
    "a floor is lifted before a writer says saved": Mutant(
        Writer._on_saved,
        "not self._ledger.may_say_saved(summary.key, summary.n)",
        "False",
        stalled_tail(restarted=False),
    ),
    "a floor is lifted before a later boot says saved": Mutant(
        Origin._verdict,
        "self._ledger.may_say_saved(feed.stream, counted.n)",
        "True",
        stalled_tail(restarted=True),
    ),
    "a roll call lifts all floors": Mutant(
        Recovery.tick,
        "self._ledger.lift_floor(stream)",
        "pass",
        reads.test_a_restored_floor_does_not_outlast_the_roll_call,
    ),
    "an old disk holds a batch before it says saved": Mutant(
        Ledger.may_say_saved,
        "not self._unsynced_foreign",
        "True",
        reads.test_an_old_disk_calls_a_batch_saved_only_once_it_holds_it,
    ),
    "a lost disk calls the roll": Mutant(
        Ledger.__init__,
        "State(in_doubt=True)",
        "State()",
        reads.test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it,
    ),
    "only answers to this roll call count": Mutant(
        Recovery._hear_roll,
        " and answer[0] == self._ledger.state.card_epoch",
        "",
        reads.test_answers_to_an_earlier_roll_call_do_not_count,
    ),
    "a keeper is known to three older craft": Mutant(
        Members._first_unadmitted,
        "roster.founders or len(roster.names)",
        "len(roster.names)",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 0),
    ),
    "two witnesses are too few": Mutant(
        Members._first_unadmitted,
        "[-_WITNESSES]",
        "[-2]",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 1),
    ),
    "witnesses are admitted themselves": Mutant(
        Members._first_unadmitted,
        "c < known and ",
        "",
        partial(admission.test_no_batch_is_kept_by_craft_that_a_roll_call_would_miss, 0),
    ),
    "a witness has the roster on disk": Mutant(
        Members.on_roster,
        'self._io.when_durable(partial(setattr, self, "_listed", len(self.roster.names)))',
        "self._listed = len(self.roster.names)",
        admission.test_a_roster_that_is_not_on_disk_admits_nobody,
    ),
    "a roll call awaits the roster that an answer tells of": Mutant(
        Recovery._hear_roll,
        " or card.presence.listed > len(self._members.roster.names)",
        "",
        admission.test_a_roll_call_awaits_the_roster_that_an_answer_tells_of,
    ),
    "doubt is on disk": Mutant(
        Ledger.put_state,
        "msgpack.encode(state)",
        "msgpack.encode(State(state.card_epoch))",
        old_disk("token"),
    ),
    "a token shows an old disk": Mutant(
        Recovery.on_token, "self._doubt_once()", "pass", old_disk("token")
    ),
    "a feed shows an old disk": Mutant(
        Recovery.on_feed, "own = self._ledger.own.get(feed.stream)", "return", old_disk("feed")
    ),
    "a card shows an old disk": Mutant(
        Recovery.on_own_card, "self._doubt()", "pass", old_disk("card")
    ),
    "a summary shows an old disk": Mutant(
        Recovery.on_own_summary, "self._doubt()", "pass", old_disk("summary")
    ),
}
