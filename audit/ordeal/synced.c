// LD_PRELOAD: notes what a process has synced, so that a trial can take the rest away as a power cut does.
//   SYNCED_UNDER  the folder that is watched
//   SYNCED_NOTES  a folder on the same file system. For inode N it gets `N.data`, the bytes that are durable, or
//                 `N.names`, a folder's durable entries; and `N.pin`, a link that keeps a file that was removed.
//                 While it has a file `stalled`, no sync ends.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SLOWEST_SYNC_US 15000
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static char *note(char *name, ino_t inode, const char *kind) {
    snprintf(name, PATH_MAX, "%s/%lu.%s", getenv("SYNCED_NOTES"), inode, kind);
    return name;
}

static void copy(const char *from, int to, off_t at, off_t end) {
    int source = open(from, O_RDONLY);
    if (source < 0 || to < 0) abort();
    while (at < end && sendfile(to, source, &at, end - at) > 0) {}
    close(source);
}

static void list(const char *from, int to) {
    char pin[PATH_MAX];
    struct stat found;
    DIR *dir = opendir(from);
    for (struct dirent *it; (it = readdir(dir));) {
        if (fstatat(dirfd(dir), it->d_name, &found, 0)) continue;
        if (S_ISREG(found.st_mode)) linkat(dirfd(dir), it->d_name, AT_FDCWD, note(pin, found.st_ino, "pin"), 0);
        dprintf(to, "%lu %s\n", found.st_ino, it->d_name);
    }
    closedir(dir);
}

static int sync_slowly(int fd) {
    char link[32], path[PATH_MAX] = {0}, name[PATH_MAX], draft[PATH_MAX];
    const char *under = getenv("SYNCED_UNDER");
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, under, strlen(under)) || fstat(fd, &file))
        return syscall(SYS_fsync, fd);

    usleep(random() % SLOWEST_SYNC_US);
    snprintf(name, sizeof name, "%s/stalled", getenv("SYNCED_NOTES"));
    while (!access(name, F_OK)) usleep(10000);

    pthread_mutex_lock(&lock);
    note(name, file.st_ino, S_ISDIR(file.st_mode) ? "names" : "data");
    int appends = fcntl(fd, F_GETFL) & O_APPEND;
    int to = appends ? open(name, O_WRONLY | O_CREAT, 0600) : creat(note(draft, 0, "draft"), 0600);
    if (S_ISDIR(file.st_mode)) list(link, to);
    else copy(link, to, lseek(to, 0, SEEK_END), file.st_size);
    if (!appends) rename(draft, name);
    // While it is pinned, no other file can get its number.
    if (S_ISREG(file.st_mode)) linkat(AT_FDCWD, link, AT_FDCWD, note(name, file.st_ino, "pin"), AT_SYMLINK_FOLLOW);
    close(to);
    pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int fd) { return sync_slowly(fd); }
int fdatasync(int fd) { return sync_slowly(fd); }
