/* A cluster's only relay restarts with any disk that it has ever had, or with an empty one, while a run's processes are away.
 *
 * The run was founded in life 1, whose disk has mark 1. A founder may replace it in any life: by a fence, or by a claim at a disk that lacks the run.
 * The relay may be killed between any two steps, its writes may fail whether or not they land, and its machine may reboot.
 * Checked: once the run has been replaced, it believes no life that lacks the fence, or that founders could pass without finding it.
 *
 * Planted bugs: SAME_COPY (the run believes any disk that has its record), CLEAN_STOP (or one on which the life that it knew marked a clean stop),
 * LATE (the relay answers before it moves the anchor), UNSAVED (or answers from memory, and leaves the anchor).
 * The limit: ELSEWHERE (it runs on another machine, and comes back). REACH finds a run that goes on after a restart.
 */
#ifndef LIVES
#define LIVES 3
#endif
#define WRITES 5

/* Each write makes a new version of the disk, whose number is its mark. Version 0 is the empty disk. */
bool hasRun[WRITES + 2], fenced[WRITES + 2];
byte before[WRITES + 2], closedBy[WRITES + 2];
byte versions = 1, disk = 1;

/* Lives that follow one another have one line. */
byte anchorLine = 1, anchorMark = 1, line = 1, mark = 1, lives = 1;
bool replaced, away;

inline write(fence) {
	versions++;
	hasRun[versions] = hasRun[disk]; fenced[versions] = fenced[disk] || fence; before[versions] = mark;
	disk = versions
}

inline anchor(m) {
	mark = m;
	if
	:: !away -> anchorLine = line; anchorMark = m
	:: else
	fi
}

#ifdef SAME_COPY
#define believed hasRun[disk]
#elif defined(CLEAN_STOP)
#define believed (lives == 1 || (hasRun[disk] && closedBy[disk] == 1))
#else
#define believed (hasRun[disk] && line == 1)
#endif

init {
	byte i;
	hasRun[1] = true;
serve:
	do
	:: believed && !fenced[disk] ->
		assert(!replaced);
#ifdef REACH
		assert(lives == 1)
#endif
	:: versions < WRITES ->
		bool fence;
		atomic { if :: fence = true :: fence = false fi; write(fence) }
#ifdef LATE
		replaced = replaced || fence;
#endif
		if
		:: goto restart
		:: anchor(disk)
		fi;
		if
		:: goto restart
		:: replaced = replaced || fence
		fi
	:: true -> /* a write fails, and the founder is answered from memory */
		if
		:: versions < WRITES -> write(true)
		:: skip
		fi;
#ifndef UNSAVED
		anchor(0);
#endif
		replaced = true;
		goto restart
	:: versions < WRITES -> atomic { write(false); closedBy[disk] = lives; anchor(disk) }; goto restart
	:: goto restart
	od;
restart:
	if
	:: lives < LIVES ->
		atomic {
			lives++;
			select (i : 0 .. versions);
			disk = i;
			if
			:: skip
			:: anchorLine = 0; anchorMark = 0
			fi;
#ifdef ELSEWHERE
			if :: away = true :: away = false fi;
#endif
			if
			:: !away && anchorMark != 0 && (anchorMark == disk || anchorMark == before[disk]) -> line = anchorLine; anchor(disk)
			:: else -> line = lives; mark = 0
			fi
		}
		goto serve
	:: else
	fi
}
