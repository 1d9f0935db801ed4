// Package memory hides the wait for bytes that have left the processor's caches.
//
// A chunk queues for longer than a cache keeps it, and one core gets it back at only about 14 GB/s.
// That time is free if it is spent on other work. So a loop fetches a kilobyte or two, a little ahead of
// need. Fetching a whole chunk at once gains nothing, since the processor drops the requests that it has no room for.
package memory
