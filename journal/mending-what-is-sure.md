# Mending what is sure

Two losses were left after three bad disks. In both, the fleet had the data, and no mend would take it.

## A summary beside a lost page

In storm 398 an empty disk saved eight batches, and mended them with a small old head. Then the craft's large head came, whose oldest pages were on no disk. The two could not be compared, so the smaller was [left out](no-head-without-its-pages.md), with the eight.
The craft had answered no read yet, so it did not refuse. It answered without batches that it had called saved.

A head names its newest page with the greatest round that any of its pages speaks of, and each page names the one before it likewise. So **a lost page cannot list a call on a feed of a later round.** Such a call is *sure*. The others are *in doubt*.

| Option | Verdict |
|---|---|
| Mend nothing until the roll call has ended | Not enough. One repeat on an old feed makes the new head incomparable by itself |
| Take a head with a lost page to hold every earlier call, as format 5 does with a forgotten feed | It loses calls in doubt without a word |
| Count the sure part in reads, without a mend | A token could not tell a read of that part from a read of the whole head. The rows would stay off the map |
| Mend, and keep the sure links under their names | Whoever has a head's tip is taken to hold all of that head. A token would pass without its calls in doubt |
| **Mend, and enter the sure calls as guests of a new link** | Chosen. Reads, tokens and digests need no change, and the rows reach the map |

The smaller head stays, and `status` still names it. If a backup brings the page, it is mended as usual, and the new link's guests become repeats.

Only the sum of a boot's rows is known, so its calls share that evenly in the new link. The shares matter only if a second copy of the craft folds one of those calls again before it hears of the mend. Until those two are mended, `off_map` can then be off by that batch's rows.
The mend needs all its pieces. Without one, the whole smaller head stays left out, as before.

### The calls in doubt

No program can count them exactly. There are two kinds, and for each there are two histories that differ only within a lost page. Their disks differ only in that page's hash.

- **The smaller head names the call, and the greater has the lost page.** Any boot can repeat any call of an earlier round. So in one history the page lists that call, and in the other it lists another call of that feed, with the same rows. To add the call doubles it in the first, and to leave it out loses it in the second.
- **The call is listed only in the smaller head's own lost page.** In one history that page lists calls that the greater head holds too, and in the other it lists other calls with the same rows. To add the page's count doubles them in the first, and to leave it out loses them in the second.

Format 5 kept no lists that a mend could use, so a left-out head's boots of that format count as the second kind.

The fleet leaves such calls out. Every read then names the craft in `left_out`, a bare file has the header `Wakemap-Left-Out`, and the digest differs from that of a fleet without the second head.
Saying so does not do for a craft whose own earlier answers had the call, since its reads must not go backwards. So a craft that owes it refuses reads. An empty disk now writes down the earliest round on which it calls a batch saved. That costs one commit before its first such reply, and one for each older feed.
It refuses while reads lack a call of that round or a later one. For sure calls that is until the mend. Its roll call also awaits that mend, for up to a minute, since a piece may be lost too.

We first meant it to refuse whenever any head of its own was left out. But the remedy is to empty the folder, and the next empty disk would have saved on the small head and refused again.

### The remedy did not work

The scenarios found two faults in "empty this data folder", which no test had tried on several craft or across a boot.

- Two emptied craft each awaited the other's word that it lacked the page. That comes after 5 s, and they forgot the large head after 4. So they answered with the small one, and had to refuse again. They now wait that much longer if any card says that the page is lacked.
- An emptied craft answered, but refused after its next boot. Its log replayed the small head first, which the boot took for shown. The disk now records which heads were left out when it first answered.

One refusal is still needless. A craft that has shown a head with only sure calls refuses if another craft has meanwhile mended that head with a doubtful one. It could keep the first head beside the mend. We did not build that.

### The storms

Storm 398 now runs to its end. The changed timing also gave it eight batches of another craft that are truly in doubt, so the storms had to learn this limit.
The checker lets a batch go uncounted only if it is in a head that the answer says it leaves out, its feed is in doubt, and a page that it has given up was on no disk. A read that goes backwards is never excused.
After a heal, a craft that refuses for such a page must count all the rest. It is then emptied, as the manual says. Both checks have [since been narrowed](excuses-from-the-truth.md).

## A backup that comes late

Once every craft had said that it lacked a fine body, a mend took the coarse one, and that was final. We had argued that no bounded disk could do better. But the pieces of later boots are kept for about a week.

The chain now names the head whose body was coarse, where it had a flag. Its craft keeps that head's name on its card, at 14 bytes; for a retired craft, all do. A restored keeper lets its head go as a piece, as always, and shows it.
The usual mend then starts from that piece and adds the later boots. A mend of one head counts only if it leaves fewer coarse heads. If a later piece is gone, the map stays coarse and says so.

We had hoped for one rule for both losses. They share only the step that was already there: start from any head at hand, and add pieces.

## A 410 is checked

The storms' readers now ask as the API does. A 410 is false after at most two bad disks, or if a serving craft has those batches on a disk that it had when the token was first sought.
After a heal, each old token must be answered or get its 410 within a minute. Before, a token that might be lost was dropped after a second.

The excuse for a keeper's second copy is gone. Its one true case is a scenario in `test_beyond_saving.py`.
