# What a person typed was misread, or was accepted and failed later

**How it showed.** `admin expire --after 6M` deleted after six minutes. A machine's `memory = 64` was 64 bytes. `generate` wrote
`10.0.0.1:7400:7400`, and counted `Rack-1` and `rack-1` as two domains. Yet `1m30s` and `512Mi` were refused, and a mistake in
`client.toml` had no line.

**Cause.** Each parser took the first meaning that fitted, and Rust and Go each had their own. A host was any text.

**Fix.** One grammar, held by 100 cases in `docs/spec/vectors/values.json`, which both languages run. Every refusal has a cause.
`generate` also runs each role's own check, before it writes anything.

| Question | Choice |
|---|---|
| Take `M` for months? | No: it was minutes, and either guess can delete data. A time's units must also fall, since in `6m2w` the `m` is months. |
| Refuse every bare size? | No: the specification allows bytes. One below 1 MiB is refused, by default, so a new option is safe. An object's length has a type of its own. |
| Refuse `512M`, which is decimal to Kubernetes? | No. It is documented as binary, as in systemd and Docker, generated configs may hold it, and the two differ by 5%. |
| `Mb`? | Bytes in a size, where nobody means bits. Refused in a rate, where many do. |
| Fold the case of domains? | No: that would change which nodes a running cluster takes for one domain, with no word. `generate` refuses, and a keeper's config still loads. |
| Refuse two machines with one host? | No: tests and machines with many disks do that. Only a shared port is refused. |

**A wrong guess.** To refuse `0.0.0.0` as an address to dial looked safe, but `serve --listen 0.0.0.0:PORT` writes it, and it works there.
It is refused only beside other machines.

**Attempt to break it.** 78 other spellings of a topology, a `client.toml` and a keeper's config, with byte order marks, CR LF and
the like, were each read rightly or refused with a cause. The example's configs, as the previous release generated them, all load.

**Left.** The domains of a roster that is written by hand are not compared. Two names of one host are not noticed.

**Topic:** In the clients and commands.
