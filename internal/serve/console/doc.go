// Package console serves the control room's page. The page is static: all that
// it shows comes from the HTTP API, under the user's own token.
//
// # What the page does
//
// The page shows one view at a time: the whole network, a district or some subregions. Every poll is narrowed to
// it (view.js), and goes to the nearest server (servers.js). A wide view asks for short replies, whose runs of
// subregions become the same cells as a narrow view's, so the signals, the map and the tiles have one source.
//
// You can bookmark a query: the address holds the API's parameters, and live=on keeps the answer up to date, map=48
// opens a subregion and follow=8101 follows a sensor. A live answer turns unavailable after 2 s without a label, or
// a little longer in a tab that polls. After a break, a notice says which readings may have gone unseen.
//
// storm.js has the questions about the past, which are asked only on demand and are not in the address.
// instruments.js keeps the view's list of instruments, from which each trend takes its river gauge.
//
// If its control process is dead, cut off or has a wrong clock, the page moves within about 2 s to another that the
// browser can reach and trusts, even one added since it loaded. If all are unfit it uses the least unfit, a banner
// says why, and lists that may be short or old say so. With none left, the signals turn to "Unknown". The browser
// keeps the page, never its data, so a reload usually works meanwhile.
//
// # Changing the page
//
// It is JavaScript modules with no build step and no inline code. Strings only become text nodes. patch and update
// keep the nodes in use, and parts reach each other through navigate.js. tsc checks the JSDoc types by
// web/jsconfig.json, and go test ./cmd/levee -run TestConsole drives Chromium against a real cluster.
//
// Leaflet draws the map (atlas.js, with crest.js for the geometry and pins.js for what stands on it). web/vendor has
// its files and licence as the npm registry gives them, which .ci/run checks. To renew them, raise the version there and copy them.
package console
