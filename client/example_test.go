package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"kestrelgrid.example/sluice/client"
)

// Each feeder's peak of the day, in constant memory however many samples there are.
func ExampleClient_Export() {
	c, err := client.New(client.Config{Servers: []string{serverURL}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	day := time.Date(2027, 1, 3, 0, 0, 0, 0, time.UTC)
	query := client.Query{Match: []string{"grid_volts"}, Start: day, End: day.AddDate(0, 0, 1).Add(-time.Millisecond)}
	trailer, err := c.Export(context.Background(), query, func(s client.Series) error {
		fmt.Println(s.Labels["feeder"], slices.Max(s.Values))
		return nil
	})
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(trailer.Series, "series,", trailer.Samples, "samples")
	// Output:
	// f1 231.2
	// f2 229.9
	// 2 series, 4 samples
}

func ExampleClient_Write() {
	c, err := client.New(client.Config{Servers: []string{serverURL}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	err = c.Write(context.Background(), client.Series{
		Labels:     map[string]string{"__name__": "grid_amps", "feeder": "f1"},
		Timestamps: []int64{time.Date(2027, 1, 3, 12, 0, 0, 0, time.UTC).UnixMilli()},
		Values:     []float64{41.5},
	})
	fmt.Println(err)
	// Output: <nil>
}

func ExampleError() {
	c, err := client.New(client.Config{Servers: []string{serverURL}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	_, err = c.Export(context.Background(), client.Query{Match: []string{"grid_volts"}, Agg: "max"}, nil)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		fmt.Println(failure.Code+":", failure.Message)
	}
	// Output: bad_request: agg needs a step
}
