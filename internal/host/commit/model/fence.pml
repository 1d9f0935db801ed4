/*
 * One round of an elastic job of two members, whose delegates may be wrongly believed dead (fence.go
 * in the parent package). elastic.pml has the Paxos, and takes it that a delegate which has gone has stopped.
 *
 * Here a spare may be started for a delegate at any time, a delegate may be away from its site and come
 * back, and its host may restart. Either delegate may decide alone once it hears that the other has gone.
 *
 * Checked: they do not both.
 *
 * There are no clocks. Whether a spare has called for long enough is one choice: it may say that it has succeeded a
 * delegate that is not away only once that has stopped. A spare that has been started never answers a roll call.
 *
 * NO_ABSENCE plants a bug: a delegate that has been away does not mind. SPLIT_LAN drops the assumption that a
 * delegate which is not away hears its spare, and shows the split that then remains. ALL_ANSWER, where
 * nobody is excused from the roll call, shows that with no idle host the assumption is not needed.
 */

bit alive[2] = 1;
bit away[2], unsure[2]; /* it is away; and it has been, since the other last vouched for it */
bit spare[2];           /* one has been started */
bit gone[2];            /* the other site may believe so */
bit answered[2];        /* all its site's other hosts have, after it heard that the other had gone */
bit alone[2];

#define me    _pid
#define other (1 - _pid)

#ifdef SPLIT_LAN
#define unheard true
#else
#define unheard (!alive[me] || away[me])
#endif

#if defined(ALL_ANSWER)
#define sure answered[me]
#elif defined(NO_ABSENCE)
#define sure true
#else
#define sure (answered[me] || !unsure[me])
#endif

active [2] proctype site() {
end:	do
	:: d_step { alive[me] && !away[me] -> away[me] = 1; unsure[me] = 1; answered[me] = 0 }
	:: d_step { away[me] -> away[me] = 0 }
	/* The other vouches only while it has not decided: it would pass that on instead. It then hears this one again. */
	:: d_step { alive[me] && !away[me] && alive[other] && !away[other] && !alone[other] -> unsure[me] = 0; gone[me] = 0 }
	:: d_step { !spare[me] -> spare[me] = 1 }
	:: d_step { spare[me] && alive[me] && !away[me] -> alive[me] = 0 } /* it hears its spare, and stops */
	:: d_step { spare[me] && unheard -> gone[me] = 1 }
	:: d_step { alive[me] -> alive[me] = 0; gone[me] = 1 } /* its host restarts */
	/* The last answer and the decision are one event. */
	:: d_step { alive[me] && !away[me] && gone[other] && !alone[me] ->
		answered[me] = !spare[me];
		alone[me] = sure;
		answered[me] = 0;
		assert(!(alone[0] && alone[1])) }
	od
}
