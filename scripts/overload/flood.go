package main
import ("context";"crypto/rand";"flag";"fmt";"sort";"os";"strings";"sync";"time";"github.com/wuhollow/qshard/client")
func main(){
 ep:=flag.String("endpoint","",""); mode:=flag.String("mode","put",""); rate:=flag.Float64("rate",1000,""); n:=flag.Int("accounts",1,""); size:=flag.Int("size",65536,""); d:=flag.Duration("duration",10*time.Second,""); flag.Parse()
 c,err:=client.New(client.Options{Endpoints:strings.Split(*ep,","),FailFastWhenFull:true}); if err!=nil{panic(err)}
 pool:=make([]byte,64<<20); rand.Read(pool)
 for i:=0;i<50;i++{ c.Put(context.Background(),"flood0","l",fmt.Sprint(i),pool[i*1000:][:1000]) }
 var mu sync.Mutex; var lat []time.Duration; fails:=map[string]int{}; var wg sync.WaitGroup
 t0:=time.Now(); total:=int(*rate*d.Seconds())
 for i:=0;i<total;{ now:=time.Now()
  for ;i<total&&float64(i)<now.Sub(t0).Seconds()**rate;i++{ wg.Add(1)
   done:=func(e error){mu.Lock(); if e==nil{lat=append(lat,time.Since(now))}else{s:=e.Error(); fails[s[:min(len(s),50)]]++}; mu.Unlock(); wg.Done()}
   a:=fmt.Sprint("flood",i%*n)
   if *mode=="put"{ o:=(i**size)%(len(pool)-*size); c.WriteAsync(client.Write{Account:a,Operations:[]client.Operation{{Collection:"c",Key:fmt.Sprintf("%09d",i),Value:pool[o:o+*size]}}},now.Add(20*time.Second),func(_ client.Revision,e error){done(e)})
   }else{ c.ListAsync(a,"l",client.ListOptions{Limit:50,End:end(i)},now.Add(20*time.Second),func(_ client.Page,e error){done(e)}) } }
  time.Sleep(500*time.Microsecond) }
 wg.Wait(); sort.Slice(lat,func(a,b int)bool{return lat[a]<lat[b]})
 fmt.Printf("flood served %d (%.0f%%, %.0f/s over %.1fs) p50 %v p99 %v max %v %v\n",len(lat),100*float64(len(lat))/float64(total),float64(len(lat))/time.Since(t0).Seconds(),time.Since(t0).Seconds(),lat[len(lat)/2],lat[len(lat)*99/100],lat[len(lat)-1],fails)
}
var same=os.Getenv("SAME")!=""
func end(i int) string { if same {return ""}; return fmt.Sprint("z",i) }
