package e2e

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
)

// patience bounds every wait for something that must happen.
const patience = 60 * time.Second

type shard struct {
	t        testing.TB
	ca       *authority
	members  []*node
	program  string
	env      []string
	settings string // further lines for each config
	// route, if set, gives the address at which one member finds another.
	route func(from, to *node) string
}

type node struct {
	*shard
	name, dir             string
	client, peer, metrics string
	process               *exec.Cmd
	conn                  *grpc.ClientConn
	kv                    pb.KVClient
}

// newShard returns three members that are formatted but not running.
func newShard(t testing.TB) *shard {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	if err := noteSources(); err != nil {
		t.Fatal(err)
	}
	s := &shard{t: t, ca: newAuthority(), program: program, settings: *settings}
	for _, name := range []string{"a", "b", "c"} {
		s.members = append(s.members, s.newNode(name))
	}
	s.configure()
	for _, n := range s.members {
		if output, err := n.command("--create").CombinedOutput(); err != nil {
			t.Fatalf("--create: %v: %s", err, output)
		}
	}
	return s
}

func startShard(t testing.TB) *shard {
	s := newShard(t)
	s.start(s.members...)
	return s
}

// newNode returns a new machine for that member.
func (s *shard) newNode(name string) *node {
	n := &node{shard: s, name: name, dir: s.t.TempDir()}
	n.move()
	cert, key := s.ca.issue("catalog", name)
	n.write("ca.pem", s.ca.pem())
	n.write("node.pem", cert)
	n.write("node.key", key)
	s.t.Cleanup(func() {
		n.kill()
		n.conn.Close()
		if s.t.Failed() {
			s.t.Logf("log of %s:\n%s", name, n.log())
		}
	})
	return n
}

// move gives the node new addresses. They are on a loopback host of its own, so
// that no other socket takes its ports while it is down.
func (n *node) move() {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))
	for _, address := range []*string{&n.client, &n.peer, &n.metrics} {
		listener := must(net.Listen("tcp", host+":0"))
		defer listener.Close()
		*address = listener.Addr().String()
	}
	if n.conn != nil {
		n.conn.Close()
	}
	n.conn = n.dial(n.ca.dialAs("gateway", "test"))
	n.kv = pb.NewKVClient(n.conn)
}

func (n *node) dial(config *tls.Config) *grpc.ClientConn {
	return must(grpc.NewClient(n.client,
		grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		})))
}

func (s *shard) configure() {
	for _, n := range s.members {
		text := fmt.Sprintf(`cluster = "test"
shard = 7
name = %q
data_dir = "data"
client_listen = %q
peer_listen = %q
metrics_listen = %q
ca = "ca.pem"
cert = "node.pem"
key = "node.key"
%s
`, n.name, n.client, n.peer, n.metrics, s.settings)
		for _, member := range s.members {
			peer := member.peer
			if s.route != nil && member != n {
				peer = s.route(n, member)
			}
			text += fmt.Sprintf("[[members]]\nname = %q\npeer = %q\n", member.name, peer)
		}
		n.write("node.toml", []byte(text))
	}
}

// start launches the nodes and waits until they are ready.
func (s *shard) start(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		n.launch()
	}
	s.await(nodes...)
}

func (s *shard) await(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.eventually(n.name+" is ready", func() bool { return n.readiness().Ready })
	}
}

func (s *shard) eventually(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("it never happened that %s", what)
		}
	}
}

// roles returns the leader and its followers.
func (s *shard) roles() (leader, a, b *node) {
	s.t.Helper()
	s.eventually("a member leads", func() bool {
		for i, n := range s.members {
			if n.readiness().Leader == n.name {
				leader, a, b = n, s.members[(i+1)%3], s.members[(i+2)%3]
				return true
			}
		}
		return false
	})
	return leader, a, b
}

func (s *shard) killAll() {
	for _, n := range s.members {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range s.members {
		n.kill()
	}
}

func (n *node) path(name string) string { return filepath.Join(n.dir, name) }

func (n *node) log() string {
	text, _ := os.ReadFile(n.path("log"))
	return string(text)
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("%s: %v", n.name, err)
	}
}

func (n *node) write(name string, content []byte) {
	n.check(os.WriteFile(n.path(name), content, 0o600))
}

func (n *node) command(args ...string) *exec.Cmd {
	command := exec.Command(n.program, append(args, "--config", n.path("node.toml"))...)
	command.Env = append(os.Environ(), n.env...)
	return command
}

func (n *node) launch() {
	log := must(os.OpenFile(n.path("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	n.process = n.command()
	n.process.Stderr = log
	n.check(n.process.Start())
}

// signal returns from SIGSTOP only when all the member's threads have stopped. They serve on until
// one of them has had a core, and taken the signal.
func (n *node) signal(signal syscall.Signal) {
	if n.process == nil {
		return
	}
	_ = n.process.Process.Signal(signal)
	for waiting := signal == syscall.SIGSTOP; waiting; {
		err := unix.Waitid(unix.P_PID, n.process.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		waiting = err == unix.EINTR
	}
}

// kill also fails the test if the member had ended by itself.
func (n *node) kill() {
	if n.process == nil {
		return
	}
	n.signal(syscall.SIGKILL)
	_ = n.process.Wait()
	if n.process.ProcessState.Exited() {
		n.t.Errorf("%s had ended by itself: %v", n.name, n.process.ProcessState)
	}
	n.process = nil
}

// awaitExit fails unless the member ends with status 0.
func (n *node) awaitExit() {
	process := n.process
	n.process = nil
	defer time.AfterFunc(patience, func() { _ = process.Process.Kill() }).Stop()
	n.check(process.Wait())
}

func (n *node) wipeDisk() { n.check(os.RemoveAll(n.path("data"))) }

// copyDisk takes the copy that restoreDisk puts back. The member must be down.
func (n *node) copyDisk() {
	n.check(os.RemoveAll(n.path("old")))
	n.check(os.CopyFS(n.path("old"), os.DirFS(n.path("data"))))
}

func (n *node) restoreDisk() {
	n.wipeDisk()
	n.check(os.CopyFS(n.path("data"), os.DirFS(n.path("old"))))
}

func (n *node) override() { n.write("data/proceed-without-proof", nil) }

type readiness struct {
	Ready          bool
	Reason, Leader string
}

var web = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{}}

func (n *node) readiness() (r readiness) {
	response, err := web.Get("http://" + n.metrics + "/readyz")
	if err != nil {
		return readiness{}
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&r) == nil && r.Ready != (response.StatusCode == http.StatusOK) {
		n.t.Errorf("/readyz of %s answered %s with %+v", n.name, response.Status, r)
	}
	return r
}

func (n *node) awaitReason(part string) {
	n.t.Helper()
	n.eventually(n.name+" says: "+part, func() bool { return strings.Contains(n.readiness().Reason, part) })
}

// metric returns the sum of the samples with that name.
func (n *node) metric(name string) (sum float64) {
	response := must(web.Get("http://" + n.metrics + "/metrics"))
	defer response.Body.Close()
	for line := range strings.Lines(string(must(io.ReadAll(response.Body)))) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			fields := strings.Fields(line)
			sum += must(strconv.ParseFloat(fields[len(fields)-1], 64))
		}
	}
	return sum
}
