// blast LANE_PPS NET_PPS NET_KIND LOSS_PER_1000 LOG: west<->east TCP-like traffic on m-west and m-east, and internet traffic at both.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
static uint64_t s = 88172645463325252ull;
static uint64_t rnd(void) { s ^= s << 13; s ^= s >> 7; s ^= s << 17; return s; }
static double now(void) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int fd[2], n[2];
static uint8_t buf[2][64][128]; static struct iovec iov[2][64]; static struct mmsghdr msg[2][64];
static void flush(void) { for (int t = 0; t < 2; t++) { for (int d = 0; d < n[t];) { int r = sendmmsg(fd[t], msg[t] + d, n[t] - d, 0); if (r < 0) { perror("send"); exit(1); } d += r; } n[t] = 0; } }
static void put(int t, uint8_t* p) { memcpy(buf[t][n[t]], p, 128); if (++n[t] == 64) flush(); }
static void make(uint8_t* p, uint32_t a, uint32_t b, int proto, int sp, int dp) {
  static uint16_t id; memset(p, 0, 128); p[0] = 2; p[6] = 2; p[11] = 1; p[12] = 8; uint8_t* h = p + 14;
  h[0] = 0x45; h[3] = 114; *(uint16_t*)(h + 4) = id++; h[8] = 60; h[9] = proto; *(uint32_t*)(h + 12) = htonl(a); *(uint32_t*)(h + 16) = htonl(b);
  *(uint16_t*)(h + 20) = htons(sp); *(uint16_t*)(h + 22) = htons(dp);
  if (proto == 6) { *(uint64_t*)(h + 24) = rnd(); h[32] = 0x50; h[33] = 0x10; } else h[25] = 94;
  *(uint64_t*)(h + 44) = rnd();
}
int main(int c, char** v) {
  double lane = atof(v[1]), net = atof(v[2]); int kind = atoi(v[3]), loss = atoi(v[4]); FILE* log = fopen(v[5], "w");
  for (int t = 0; t < 2; t++) {
    fd[t] = socket(AF_PACKET, SOCK_RAW, 0); int one = 1; setsockopt(fd[t], SOL_PACKET, PACKET_QDISC_BYPASS, &one, 4);
    struct sockaddr_ll a = {.sll_family = AF_PACKET, .sll_ifindex = if_nametoindex(t ? "m-east" : "m-west")}; bind(fd[t], (void*)&a, sizeof a);
    for (int i = 0; i < 64; i++) { iov[t][i] = (struct iovec){buf[t][i], 128}; msg[t][i].msg_hdr.msg_iov = &iov[t][i]; msg[t][i].msg_hdr.msg_iovlen = 1; }
  }
  double due = now(); long second = due, sent = 0, lost = 0, all = 0; uint8_t p[128];
  for (;;) {
    double t = now();
    if ((long)t != second) { fprintf(log, "%ld %ld %ld %ld\n", second, sent, lost, all); fflush(log); second = t; sent = lost = all = 0; }
    if (t < due) { usleep(200); continue; }
    if (due < t - 0.02) due = t - 0.02;
    for (int i = 0; i < 128; i++, all++, due += 1 / (lane + net)) {
      uint64_t r = rnd(); int from = r & 1, f = r >> 8 & 255;
      if ((r >> 32) / 4294967296.0 * (lane + net) < lane) {
        make(p, 0x0a010000 + (from << 16) + f, 0x0a020000 - (from << 16) + f, 6, from ? 443 : 1024 + f, from ? 1024 + f : 443);
        put(0 + from, p); sent++;
        if (rnd() % 1000 < loss) lost++; else put(1 - from, p);
      } else {  // Kind 0: east's users browse. 1: the internet uses east's servers, which the lane uses too. 2: QUIC.
        int g = rnd() % 20000; uint32_t far = 0x40000000 + g * 7919, host = kind == 1 ? 0x0a020000 + g % 256 : 0x0a020100 + g % 1000;
        int hp = kind == 1 ? 443 : 2000 + g, fp = kind == 1 ? 2000 + g : 443, proto = kind == 2 ? 17 : 6;
        from ? make(p, host, far, proto, hp, fp) : make(p, far, host, proto, fp, hp); put(1, p);
      }
    }
    flush();
  }
}
