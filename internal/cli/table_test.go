package cli

import (
	"fmt"
	"strings"
	"testing"
	"text/tabwriter"
)

func TestATableIsAlignedAsByTabwriter(t *testing.T) {
	var got, want strings.Builder
	table, w := newTable(&got, "A", "LONGER", "LAST"), tabwriter.NewWriter(&want, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "A\tLONGER\tLAST")
	for _, row := range [][]any{{"é°é°", 1, "a long last cell"}, {"", "", ""}, {-2.5, "wider than its header", "x"}} {
		table.row(row...)
		fmt.Fprintf(w, "%v\t%v\t%v\n", row...)
	}
	table.row("tab\there", "new\nline", "end  ")
	fmt.Fprintln(w, "tab here\tnew line\tend")
	if table.flush() != nil || w.Flush() != nil || got.String() != want.String() {
		t.Errorf("got\n%s\nwant\n%s", &got, &want)
	}
}
