"""Rust's `Store` lists leave out objects with no error, and its puts drop their tags.

Promises 56, 61 and 120. `a//b` is what joining a prefix that ends in `/` gives. `object_store`'s own S3 store fails on it.
The program is linked against the libraries of the debug build (`make test-programs`).

Right: the list has every object or fails, and the tags are kept or refused. In the control all names are plain, and no tag is given.
"""

from scene import *

PROGRAM = """
use futures::TryStreamExt;
use keelhaul_client::{Client, Config, store::Store};
use object_store::{ObjectStore, PutOptions};

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let config = Config::load(std::path::Path::new(&arguments[1])).unwrap();
    let store = Store::new(Client::new(config).unwrap(), "media");
    let listed = store.list(None).try_collect::<Vec<_>>().await.map_or(-1, |it| it.len() as i64);
    let mut options = PutOptions::default();
    arguments[2..].iter().for_each(|tag| options.tags.push(tag, "yes"));
    println!("{listed} {}", store.put_opts(&"tagged".into(), "x".into(), options).await.is_ok());
}
"""


def scenario(work):
    libraries = ROOT / "target/debug/deps"
    newest = lambda name: max(libraries.glob(f"lib{name}-*.rlib"), key=os.path.getmtime)
    links = [
        f"--extern={it}={newest(it)}"
        for it in ("futures", "keelhaul_client", "object_store", "tokio")
    ]
    links += [f"-Lnative={it}" for it in (ROOT / "target/debug/build").glob("*/out")]
    (work / "main.rs").write_text(PROGRAM)
    subprocess.run(
        [
            "rustc",
            "--edition=2024",
            f"-Ldependency={libraries}",
            *links,
            work / "main.rs",
            "-o",
            work / "main",
        ],
        check=True,
    )

    farm = Cluster(work, "--s3")
    for name in [
        "out/1.ts",
        *(["out/2.ts", "out/3.ts"] if CONTROL else ["out//2.ts", "/out/3.ts"]),
    ]:
        farm.s3().put_object(Bucket="media", Key=name, Body=b"frames")
    need(len(farm.lines("ls", "-r", "kh://media")) == 3, "the objects are not there")
    listed, is_put = subprocess.check_output(
        [work / "main", farm.config, *["keep"] * (not CONTROL)], text=True
    ).split()
    tags = (
        farm.s3().get_object_tagging(Bucket="media", Key="tagged")["TagSet"]
        if is_put == "true"
        else None
    )
    return listed not in ("-1", "3") or (
        tags == [] and not CONTROL
    ), f"the list has {listed} of 3 objects; the put's tags: {tags}"


main(scenario)
