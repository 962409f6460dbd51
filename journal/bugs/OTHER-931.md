# OTHER-931: a ticket that was never renewed caused a `ClosedTickets` entry

**Found by** the simulator, with seed 9520002618 of `TestGrowthSchedules`.

**How it showed.** An idle group logged an entry with only `ClosedTickets`. Its content was true, so the cost was one needless entry, and no row was at risk.

**Cause.** Every 10 s, `TakeClosedTickets` compares the floor with that of its previous check, and takes a deadline that was set since then for a renewal.
Without open tickets, the floor is the sequence of the next ticket. That ticket then looked as if it had been open at the previous check, and its reservation looked like a renewal.

**Fix.** A check without open tickets records no floor. A renewed ticket still keeps the staged files of abandoned ones for 10 to 20 s, as `closeInterval` states.

**Tests.** The scenario `unrenewed-ticket-causes-no-entry` and `TestScheduleWithUnrenewedTicketBecomesIdle`. Both fail without the fix.
