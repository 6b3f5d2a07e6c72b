// Package cli is the levee command line, one file a command.
//
// # Watching
//
// --watch follows a stream and repeats the label every 30 s. After 2 s without one, it says so on standard error and
// keeps trying. Readings that the window has already passed are marked late, and MISSED gives the flags for a window
// to ask about again. With --json it prints the whole answer on one line at each --every, and what came and left
// between two lines goes to standard error as late. A query too large for a stream or the link is polled at that
// interval: nothing is then late, and MISSED names the gaps that have left the window, at most twice a minute.
// Ctrl-C gives the last answer's status.
//
// A watch begins again within about 5 s of its stretch being redefined, and says so. It fails if the name is gone.
package cli
