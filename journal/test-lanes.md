# Running the tests in lanes

CI took 34 to 44 minutes on 32 cores, most of which idled. Under `mvn verify` a module waits for the tests of those that it
depends on, and the longest chain had 16 modules. The console and the scripts followed. The aim was 15 minutes.

## Options

| Option | Result |
| --- | --- |
| One build with every check, and then the tests | The build alone took 218 s on 8 cores, and kept only three busy |
| Compile without the checks, and run those as a lane | **Chosen.** Tests start after 20 to 25 s |
| Tests and `bin/varve` share one build folder | Maven recompiles everything when a dependency turns from a jar into a folder. One class's test then took 162 s, with the checks |
| A build folder for each purpose | **Chosen.** An unchanged tree is ready in 4 s, and no build disturbs a running test |
| A Maven process for each lane | Not built. Maven may download, so the lane could not have a network of its own. Lanes use JUnit's launcher |
| Fixed sets of cores | Not built. They fit one size of machine. Lanes take cores from a pool, in order |

Clusters choose ports at random and leave them unbound while a node is down, so another lane could take one. A network
namespace for each lane ends that with no change to any test. It needs root. The lanes that download keep the machine's
network, and two of them run clusters: `install` and `console`.

## Times

Each was measured once, on cores of a crowded machine.

| Lane | Cores | Seconds |
| --- | --- | --- |
| Building the classes; the commands | 8 | 25; 59 |
| `cli`, whole | 4 | 942, so it became three lanes of about 315 |
| `sim` | 2 | 333 |
| `two-cores` | 2 | 300 |
| `node` | 2 | 243 |
| `system` | 2 | 204. It now has 4 cores, since its tests race threads |
| `nemesis` | 8 | 190 |
| `lint-java` | 4 | 169 |
| `console` | 4 | 159 |
| `server` | 2 | 130 |
| The 20 other modules | 2 | 491 together, and 89 at most |
