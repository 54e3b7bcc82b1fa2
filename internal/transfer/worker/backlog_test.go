package worker

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
)

func TestAListSurvivesLostAndLatePolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, source, want := newBacklog(), rand.NewChaCha8([32]byte{}), make([]byte, 5*backlogBytes)
		_, _ = source.Read(want)
		const blockBytes = portionBytes*2 + 7
		go func() {
			for block := range slices.Chunk(want, blockBytes) {
				if err := b.add(t.Context(), block); err != nil {
					t.Error(err)
				}
			}
		}()
		var got []byte
		for r := rand.New(source); len(got) < len(want); {
			synctest.Wait()
			if b.added-len(got) > backlogBytes+blockBytes {
				t.Fatalf("the task is %d bytes ahead of its driver", b.added-len(got))
			}
			b.after(r.IntN(len(got) + 1))
			if portion := b.after(len(got)); r.IntN(3) > 0 {
				got = append(got, portion...)
			}
		}
		if !bytes.Equal(got, want) {
			t.Error("the list has changed")
		}
	})
}
