"""`keelhaul run` saves half of a file if a child is killed while it writes through its parent's mapping.

Promise 505. It has no descriptor, and its pages are cached, so the mount gets no call from it.

Right: the old object stays. In the control the writer keeps its descriptor.
"""

from scene import *

WRITER = """
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (ftruncate(file, 8192)) return 1;
    char *bytes = mmap(0, 8192, PROT_WRITE, MAP_SHARED, file, 0);
    if (bytes == MAP_FAILED) return 1;
    if (count < 3) close(file);
    memset(bytes, 0, 8192);
    if (fork()) return wait(0) < 0;
    memset(bytes, 'x', 4096);
    write(1, "half", 4);
    raise(SIGKILL);
}
"""


def scenario(work):
    farm = Cluster(work)
    farm.put("kh://media/film", "good")
    subprocess.run(
        ["cc", "-w", "-xc", "-o", work / "writer", "-"], input=WRITER.encode(), check=True
    )
    script = f"./writer v/film {'keep' * CONTROL} & wait"
    done = kh("run", "--config", farm.config, "kh://media", "v", "--", "sh", "-c", script, cwd=work)
    need(done.stdout == "half", f"the writer has failed: {done.stderr}")
    film = farm.must("cat", "kh://media/film")
    zeros = film.count("\0")
    return film != "good", f"exit {done.returncode}, and {zeros} of its {len(film)} bytes are zeros"


main(scenario)
