# A site with one bad cable passed nothing on

**Showed.** `two_leads_on_a_chain`: the only relay with a lane could not reach the lead.

**Found by** the independent checks before this round.

**Cause.** The lead wrote the site's row from the reports that reached it, and so called the link down. A frame could be passed only once inside a site.

**Fix.** A relay passes on the report of a sibling that cannot reach the lead. If both lead, one that hears both gives each the other's table, and each counts the other's links. A frame with no way onward goes once to any sibling.

**Cost.** A flag, *strayed*.

**Test.** `TestABadCableStopsNoTransit`, `TestTwoLeadsWithALaneEachPassTrafficOn`.
