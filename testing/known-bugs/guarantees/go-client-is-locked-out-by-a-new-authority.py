"""After `rotate authority`, a running Go client can never connect again, though its ca.pem is up to date.

The help of `rotate`: "with no restart". Promise 104. The runbook's three steps are followed, and later the gateway restarts.

Right: the client's next put succeeds, as Python's does. In the control only the certificates are rotated.
"""

from scene import *

MODULE = "github.com/keelhaul/keelhaul/sdk/go"
PROGRAM = """package main
import ("bufio"; "context"; "fmt"; "os"; "strings"; keelhaul "%s")
func main() {
    client, err := keelhaul.Open(os.Args[1])
    if err != nil { panic(err) }
    for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
        _, err := client.Put(context.Background(), "media", "film", strings.NewReader("frames"), nil)
        fmt.Println(err)
    }
}"""


def scenario(work):
    (work / "main.go").write_text(PROGRAM % MODULE)
    needs = (ROOT / "sdk/go/go.mod").read_text().replace(f"module {MODULE}", "module scene")
    (work / "go.mod").write_text(
        f"{needs}\nrequire {MODULE} v0.0.0\nreplace {MODULE} => {ROOT}/sdk/go\n"
    )
    for sums in (ROOT / "sdk/go").glob("go.sum"):
        shutil.copy(sums, work)
    subprocess.run(
        ["go", "build", "-mod=mod", "-p=4", "-o", "main", "."],
        cwd=work,
        env=os.environ | {"GOPROXY": "off"},
        check=True,
    )
    farm = Cluster(work)
    CHILDREN.append(
        go := subprocess.Popen(
            [work / "main", farm.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
    )
    python = library().Client(config=str(farm.config))

    def put():
        python.put("media", "poster", b"poster")
        print(file=go.stdin, flush=True)
        return go.stdout.readline().strip()

    need(put() == "<nil>", "the first put failed")
    for step in (
        [["certificates", farm.dir]]
        if CONTROL
        else [["authority", farm.dir, it] for it in ("begin", "switch", "finish")]
    ):
        must("rotate", *step)
        time.sleep(5)
    farm.restart("gateway-0")
    error = put()
    return error != "<nil>", f"Python's put succeeds, and Go's error is: {error}"


main(scenario)
