package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

func ExampleClient_Query() {
	c, err := client.Open("levee-data")
	if err != nil {
		log.Fatal(err)
	}
	a, err := c.Query(context.Background(), api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(40, 55), Last: 10 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(a.Label, "up to", a.Watermark, "with", len(a.Readings), "readings and", len(a.Gaps), "gaps")
}

func ExampleClient_Stream() {
	c, err := client.Open("levee-data")
	if err != nil {
		log.Fatal(err)
	}
	q := api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(40, 55), Last: 10 * time.Minute}
	for u, err := range c.Stream(context.Background(), api.StreamQuery{Query: q}) {
		if err != nil && !errors.Is(err, client.ErrNoLabel) {
			log.Fatal(err) // refused
		}
		// The answer is unavailable after ErrNoLabel. u.Event is what has just changed.
		fmt.Println(u.Answer.Label, "with", len(u.Answer.Readings), "readings")
	}
}
