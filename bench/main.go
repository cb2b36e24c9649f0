// Command bench runs one trial of one totally ordered broadcast system and prints a line of JSON.
//
// A trial has three phases under the same open-loop traffic: a warm-up, a steady phase in which
// latency and upload are measured, and a phase that begins with the death of the leader.
// It needs root and a network namespace of its own; run.sh sets that up.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// system is a group of members that all deliver what any of them publishes.
type system interface {
	// start returns once every member can publish. Deliveries go to the ledger, in stream order.
	start(nodes *nodes, members int, ledger *ledger) error
	// publish sends one payload through a member and reports whether the system accepted it.
	// Calls overlap.
	publish(member int, payload []byte) bool
	// leader returns the node to kill, and the member that dies with it, or -1.
	leader() (node, member int, err error)
}

type options struct {
	system, program, fault string
	members, rate          int
	seed                   uint64
	warmUp, steady, after  time.Duration
}

type result struct {
	System  string  `json:"system"`
	Members int     `json:"members"`
	Rate    int     `json:"rate"`
	Seed    uint64  `json:"seed"`
	Fault   string  `json:"fault"`
	Load    float64 `json:"load_average"`
	// Upload in the steady phase, with IP headers, over the payload bytes published in it.
	BusiestUpload float64 `json:"busiest_upload_ratio"`
	MeanUpload    float64 `json:"mean_upload_ratio"`
	verdict
}

// drain is how long deliveries may trail the last call.
const drain = 10 * time.Second

func main() {
	var o options
	flag.StringVar(&o.system, "system", "murmuration", "murmuration, baseline, jgroups, nats or cometbft")
	flag.StringVar(&o.program, "program", "", "the murmuration, nats-server or cometbft program, or JGroups' class folder")
	flag.StringVar(&o.fault, "fault", "kill", "how the leader dies: kill (its sockets close) or freeze (it falls silent)")
	flag.IntVar(&o.members, "members", 10, "how many members publish and deliver")
	flag.IntVar(&o.rate, "rate", 500, "events a second")
	flag.Uint64Var(&o.seed, "seed", 1, "picks the traffic")
	flag.DurationVar(&o.warmUp, "warm-up", 10*time.Second, "load before anything is measured")
	flag.DurationVar(&o.steady, "steady", 15*time.Second, "load before the leader dies")
	flag.DurationVar(&o.after, "after", 20*time.Second, "load after the leader dies")
	flag.Parse()

	r, err := trial(o)
	if err != nil {
		log.Fatalf("%s with %d members: %v", o.system, o.members, err)
	}
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		log.Fatal(err)
	}
}

func trial(o options) (*result, error) {
	s, known := map[string]system{
		"murmuration": &murmuration{program: o.program},
		"baseline":    &murmuration{program: o.program},
		"jgroups":     &jgroups{folder: o.program},
		"nats":        &jetStream{program: o.program},
		"cometbft":    &cometBFT{program: o.program},
	}[o.system]
	signal, knownFault := map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP}[o.fault]
	if !known || !knownFault || o.members < 3 {
		return nil, fmt.Errorf("unknown system or fault, or fewer than 3 members; see -help")
	}
	nodes, err := newNodes()
	if err != nil {
		return nil, err
	}
	defer nodes.close()
	ledger := newLedger(draw(o), o.members)
	if err := s.start(nodes, o.members, ledger); err != nil {
		return nil, err
	}

	origin := ledger.play(s)
	death := o.warmUp + o.steady
	time.Sleep(time.Until(origin.Add(o.warmUp)))
	if _, err := nodes.takeBytesSent(); err != nil {
		return nil, err
	}
	time.Sleep(time.Until(origin.Add(death)))
	sent, err := nodes.takeBytesSent()
	if err != nil {
		return nil, err
	}
	r := &result{System: o.system, Members: o.members, Rate: o.rate, Seed: o.seed, Fault: o.fault, Load: loadAverage()}
	payload := float64(ledger.callsBetween(o.warmUp, death) * payloadBytes)
	for _, bytes := range sent {
		r.BusiestUpload = max(r.BusiestUpload, bytes/payload)
		r.MeanUpload += bytes / payload / float64(len(sent))
	}

	node, dead, err := s.leader()
	if err == nil {
		err = nodes.signal(node, signal)
	}
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Until(origin.Add(death + o.after + drain)))
	r.verdict = ledger.judge(o.warmUp, death, death+o.after, dead)
	return r, nil
}

func loadAverage() float64 {
	text, _ := os.ReadFile("/proc/loadavg")
	first, _, _ := strings.Cut(string(text), " ")
	load, _ := strconv.ParseFloat(first, 64)
	return load
}

// await retries until try succeeds, for at most two minutes.
func await(what string, try func() error) error {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
}
